// Times what the client costs the game's thread. README.md says how to run it.
#include "arcade.hpp"
#include "game_loop.hpp"

namespace {

using Clock = std::chrono::steady_clock;

template <class Call>
double micros_of(Call&& call) {
    const auto start = Clock::now();
    call();
    return std::chrono::duration<double, std::micro>(Clock::now() - start).count();
}

/// The time for which this thread ran. On a busy machine, the threads that a call wakes take its core for a while.
template <class Call>
double cpu_micros_of(Call&& call) {
    timespec start{}, end{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &start);
    call();
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &end);
    return static_cast<double>((end.tv_sec - start.tv_sec) * 1000000000 + end.tv_nsec - start.tv_nsec) / 1000;
}

void print(const std::string& what, std::vector<double> micros) {
    std::sort(micros.begin(), micros.end());
    std::printf("%-52s median %9.2f us   p99 %9.2f us\n", what.c_str(), micros[micros.size() / 2],
                micros[micros.size() * 99 / 100]);
}

void time_empty_polls(std::size_t channels) {
    auto client = *decant::Client::connect(config());
    std::vector<arcade::LobbyActor> lobbies(channels);
    for (auto& lobby : lobbies) {
        lobby = *arcade::LobbyActor::join(client, std::to_string(&lobby - lobbies.data()));
        play_until(client, [&] { return lobby.is_joined(); });
    }
    std::vector<double> warm(100000), cold(300);
    for (double& time : warm) time = micros_of([&] { client.poll(); });
    for (double& time : cold) {
        std::this_thread::sleep_for(std::chrono::microseconds(16667));
        time = micros_of([&] { client.poll(); });
    }
    print("an empty poll in a loop, " + std::to_string(channels) + " channels", warm);
    print("an empty poll once a frame, " + std::to_string(channels) + " channels", cold);
}

void time_asks(std::size_t bytes, std::size_t count) {
    auto client = *decant::Client::connect(config());
    auto lobby = *arcade::LobbyActor::join(client, "timed");
    play_until(client, [&] { return lobby.is_joined(); });
    const arcade::Say line{std::string(bytes, 'x')};
    const decant::Body body = *decant::encode(line);
    std::vector<double> sends, send_work, polls, trips, reads;
    for (; count > 0; --count) {
        std::optional<decant::Result<arcade::At>> answer;
        double last_poll = 0;
        trips.push_back(micros_of([&] {
            const auto ask = [&] { lobby.ask_say(line, into(answer)); };
            sends.push_back(micros_of([&] { send_work.push_back(cpu_micros_of(ask)); }));
            for (; !answer; std::this_thread::yield()) last_poll = micros_of([&] { client.poll(); });
        }));
        CHECK(*answer);
        polls.push_back(last_poll);
        reads.push_back(micros_of([&] { CHECK(decant::decode<arcade::Say>(body)->text.size() == bytes); }));
        // This keeps it within a player's limits.
        std::this_thread::sleep_for(std::chrono::microseconds(16667 + bytes));
    }
    const std::string size = std::to_string(bytes) + " bytes: ";
    print(size + "the call of an ask", sends);
    print(size + "the CPU time of that call", send_work);
    print(size + "the poll with its small answer", polls);
    print(size + "its round trip", trips);
    print(size + "decoding such a body", reads);
}

}  // namespace

int main() {
    for (const std::size_t channels : {1U, 50U}) time_empty_polls(channels);
    time_asks(16, 500);
    time_asks(500000, 30);
}
