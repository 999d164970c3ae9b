// What the calls promise, on a healthy cluster of the arcade.
#include <csignal>
#include <filesystem>
#include <fstream>

#include "arcade.hpp"
#include "game_loop.hpp"

using arcade::At;
using arcade::LobbyActor;
using arcade::ShopActor;
using decant::Client;
using decant::Code;
using decant::Error;
using decant::Result;
using decant::Scope;
using std::optional;

namespace {

bool is(const Error& error, Scope scope, Code code) { return error.scope == scope && error.code == code; }

bool says(const Error& error, const char* words) { return error.reason.find(words) != std::string::npos; }

/// The failure with which a client of this configuration ends.
Error end_of(decant::Config config) {
    optional<Error> error;
    config.on_error = into(error);
    auto client = *Client::connect(config);
    play_until(client, [&] { return error.has_value(); });
    CHECK(client.status().ended->code == error->code && client.join("lobby/late").error().code == error->code);
    return *error;
}

void a_token_is_renewed_on_the_open_connection() {
    Client client;
    optional<Error> refusal;
    auto short_lived = config();
    short_lived.token = setting("DECANT_SHORT_TOKEN");
    short_lived.on_token_wanted = [&] { CHECK(client.set_token(config().token + "\r\n")); };
    short_lived.on_error = into(refusal);
    client = *Client::connect(short_lived);
    play_until(client, [&] { return client.status().renewals == 1; });
    CHECK(client.set_token("bad"));
    play_until(client, [&] { return refusal.has_value(); });
    // The short token doesn't cover a shop.
    auto shop = *ShopActor::join(client, "renewed");
    play_until(client, [&] { return shop.is_joined(); });
    CHECK(says(*refusal, "token was refused") && client.status().resumes == 0);
}

void connecting_says_why_it_has_failed() {
    auto bad = config();
    bad.token = "bad";
    CHECK(is(end_of(bad), Scope::Session, Code::Denied));
    bad = config();
    bad.authorities = setting("DECANT_OTHER_AUTHORITIES");
    bad.connect_timeout = std::chrono::seconds(3);
    const Error distrust = end_of(bad);
    CHECK(is(distrust, Scope::Session, Code::Unavailable) && says(distrust, "certificate"));
    bad.authorities = "door.pem";
    CHECK(says(Client::connect(bad).error(), "no certificate"));
    CHECK(says(Client::connect({}).error(), "doors"));
}

void a_failure_costs_only_its_own_message_or_channel() {
    auto client = *Client::connect(config());
    optional<Error> denied, failed, closed;
    auto other = *client.join("player/other");
    other.on_closed(into(denied));
    CHECK(says(client.join("lobby").error(), "KIND/KEY"));
    CHECK(!LobbyActor::join(client, std::string_view("a\0b", 3)));

    auto lobby = *LobbyActor::join(client, "failures");
    lobby.on_failed(into(failed));
    lobby.on_closed(into(closed));
    optional<Result<At>> unknown, large, answer;
    optional<Result<int>> mistyped;
    optional<Result<>> flushed;
    lobby.ask<At>("shout", decant::Unit{}, into(unknown));
    lobby.ask_say({std::string(1 << 20, 'x')}, into(large));
    CHECK(!large && says(lobby.tell_say({"\xff"}).error(), "UTF-8"));
    CHECK(*lobby.tell("say", 7) == 2);
    lobby.flush(into(flushed));
    lobby.ask<int>("say", arcade::Say{"hi"}, into(mistyped));
    lobby.ask_say({"still here"}, into(answer));
    lobby.leave();
    CHECK(is(lobby.tell_say({"late"}).error(), Scope::Channel, Code::Left));
    play_until(client, [&] { return denied && closed; });
    CHECK(is(*denied, Scope::Channel, Code::Denied) && is(*closed, Scope::Channel, Code::Left));
    CHECK(is(unknown->error(), Scope::Message, Code::Unknown) && is(large->error(), Scope::Message, Code::TooLarge));
    CHECK(is(*failed, Scope::Message, Code::Malformed) && failed->seq == 2 && flushed->error().seq == 2);
    CHECK(mistyped->error().code == Code::Malformed && (*answer)->node == "n1");
    CHECK(other.tell("say", 1).error().code == Code::Denied);

    // Nothing more comes from the network after this, and a poll must still make the calls that are due.
    optional<Result<>> ended, ended_again;
    client.close(into(ended));
    play_until(client, [&] { return ended.has_value(); });
    answer.reset();
    lobby.ask_say({"late"}, into(answer));
    client.poll();
    CHECK(answer && answer->error().code == Code::Left && answer->error().seq == 0);
    client.close(into(ended_again));
    client.poll();
    CHECK(ended_again && *ended_again);
}

void an_ask_that_has_run_is_told_from_one_that_has_not() {
    auto client = *Client::connect(config());
    auto shop = *ShopActor::join(client, "cpp");
    optional<decant::Outcome<std::uint64_t, std::string>> cheap, dear, late;
    optional<Result<>> ran, closed;
    shop.on_closed([](const Error&) {});
    shop.ask_buy(3, into(cheap));
    shop.ask_buy(1000, into(dear));
    shop.ask_offend({}, into(ran));
    shop.ask_buy(1, into(late));
    play_until(client, [&] { return !shop.is_open(); });
    CHECK(**cheap == 3 && dear->error().code == Code::Refused && dear->refusal == "too dear");
    CHECK(is(ran->error(), Scope::Message, Code::Ended) && is(late->error(), Scope::Channel, Code::Ended));

    shop = *ShopActor::join(client, "cpp-closing");
    shop.on_closed([](const Error&) {});
    CHECK(shop.tell_shut({}) && shop.tell_buy(1));
    client.close(into(closed));
    play_until(client, [&] { return closed.has_value(); });
    CHECK(is(closed->error(), Scope::Channel, Code::Ended));
}

Result<> close(Client& client) {
    optional<Result<>> closed;
    client.close(into(closed));
    play_until(client, [&] { return closed.has_value(); });
    return *closed;
}

void a_close_fails_for_a_tell_that_never_ran_though_its_channel_has_ended_before() {
    auto client = *Client::connect(config());
    auto shop = *ShopActor::join(client, "cpp-shut");
    shop.on_closed([](const Error&) {});
    CHECK(shop.tell_shut({}) && shop.tell_buy(1));
    play_until(client, [&] { return !shop.is_open(); });
    const Result<> closed = close(client);
    CHECK(!closed && is(closed.error(), Scope::Channel, Code::Ended));
}

void an_ask_that_was_cancelled_with_its_channel_fails_nothing() {
    auto client = *Client::connect(config());
    ShopActor::join(client, "cpp-cancelled")->ask_offend({}, [](const Result<>&) { fail("it was cancelled"); });
    CHECK(close(client));
}

void a_message_for_a_channel_that_has_ended_since_the_last_poll_says_that_it_never_left() {
    auto client = *Client::connect(config());
    auto shop = *ShopActor::join(client, "cpp-unpolled");
    Result<std::uint64_t> sent = shop.tell_shut({});
    for (; sent; sent = shop.tell_buy(1)) std::this_thread::sleep_for(std::chrono::milliseconds(20));
    CHECK(is(sent.error(), Scope::Channel, Code::Ended));
}

void a_sender_sees_its_backlog_and_closing_sends_the_rest() {
    auto listener = *Client::connect(config()), speaker = *Client::connect(config());
    auto listening = *LobbyActor::subscribe(listener, "flood");
    int heard = 0;
    listening.on_said([&](const arcade::Said& line) { CHECK(line.text == std::to_string(heard++)); });
    play_until(listener, [&] { return listening.is_joined(); });
    auto lobby = *LobbyActor::join(speaker, "flood");
    for (int line = 0; line < 2000; ++line) CHECK(lobby.tell_say({std::to_string(line)}));
    optional<Result<>> closed;
    speaker.close(into(closed));
    play_until(speaker, [&] { return closed.has_value(); });
    play_until(listener, [&] { return heard == 2000; });
    CHECK(*closed);

    auto distrustful = config();
    distrustful.authorities = setting("DECANT_OTHER_AUTHORITIES");
    speaker = *Client::connect(distrustful);
    lobby = *LobbyActor::join(speaker, "flood");
    for (int line = 0; line < 32768; ++line) CHECK(lobby.is_backlogged() == (line >= 1024) && lobby.tell_say({}));
    CHECK(lobby.tell_say({}).error().code == Code::Backlog);
}

void nothing_happens_outside_a_poll_and_a_listener_may_destroy_anything() {
    auto client = *Client::connect(config());
    auto lobby = *LobbyActor::subscribe(client, "clumsy"), other = *LobbyActor::subscribe(client, "clumsy");
    std::vector<std::string> heard;
    lobby.on_said([&, own = std::string(100, 'x')](const arcade::Said& line) {
        client.poll();
        lobby = {};
        heard.push_back(line.text + own.substr(99));
    });
    other.on_other_push([&](std::string_view name, const decant::Body& body) {
        if (name != "said") return;
        client = {};
        heard.push_back(std::string(name) + decant::decode<arcade::Said>(body)->text);
    });
    play_until(client, [&] { return lobby.is_joined() && other.is_joined(); });
    for (const char* text : {"1", "2"}) lobby.ask_say({text}, [&](const Result<At>&) { CHECK(heard.empty()); });
    // This is longer than a silent door is given.
    std::this_thread::sleep_for(std::chrono::seconds(3));
    CHECK(heard.empty());
    play_until(client, [&] { return heard.size() >= 2; });
    CHECK((heard == std::vector<std::string>{"1x", "said1"}) && !other.is_open() && !other.tell_say({}));
}

/// For each of the library's threads, whether it blocks SIGPIPE.
std::vector<bool> threads() {
    std::vector<bool> blocks;
    for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
        std::ifstream status(task.path() / "status");
        std::string word, name;
        for (status >> word >> name; status >> word && word != "SigBlk:";) continue;
        if (name == "decant-client" && status >> word)
            blocks.push_back(std::stoull(word, nullptr, 16) >> (SIGPIPE - 1) & 1);
    }
    return blocks;
}

void a_client_has_one_thread_which_no_broken_socket_kills() {
    auto client = *Client::connect(config());
    play_until(client, [&] { return !client.status().node.empty() && threads() == std::vector<bool>{true}; });
    client = {};
    play_until(client, [] { return threads().empty(); });
}

}  // namespace

int main() {
    a_token_is_renewed_on_the_open_connection();
    connecting_says_why_it_has_failed();
    a_failure_costs_only_its_own_message_or_channel();
    an_ask_that_has_run_is_told_from_one_that_has_not();
    a_close_fails_for_a_tell_that_never_ran_though_its_channel_has_ended_before();
    an_ask_that_was_cancelled_with_its_channel_fails_nothing();
    a_message_for_a_channel_that_has_ended_since_the_last_poll_says_that_it_never_left();
    a_sender_sees_its_backlog_and_closing_sends_the_rest();
    nothing_happens_outside_a_poll_and_a_listener_may_destroy_anything();
    a_client_has_one_thread_which_no_broken_socket_kills();
    // It is destroyed after this thread's own variables.
    static auto lasting = *Client::connect(config());
    static auto channel = *lasting.join("lobby/lasting");
}
