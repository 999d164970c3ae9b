// Counts aloud in a lobby or a room. See Order and Report in testing/e2e/tests/clients/talk.rs.
#include "arcade.hpp"
#include "game_loop.hpp"

template <class Actor>
void talk(const char* key) {
    const auto game = std::this_thread::get_id();
    std::string heard, answered, rewinds;
    int said = 0, lines = 0, open_asks = 0;
    const auto note = [&](std::string& list, const std::string& item) {
        CHECK(std::this_thread::get_id() == game);
        list += (list.empty() ? "" : ",") + item;
    };

    auto client = *decant::Client::connect(config());
    auto actor = *Actor::subscribe(client, key);
    actor.on_said([&](const arcade::Said& line) {
        ++lines;
        note(heard, "[\"" + line.from + "\",\"" + line.text + "\"]");
    });
    actor.on_rewound([&](std::uint64_t ran) {
        note(rewinds, R"({"ran":)" + std::to_string(ran) + R"(,"heard":)" + std::to_string(lines) + "}");
    });
    play_until(client, [&] { return actor.is_joined(); });

    const auto say = [&] {
        const std::string number = std::to_string(++said);
        if (said % 2 == 0) return CHECK(actor.tell_say({number}));
        ++open_asks;
        actor.ask_say({number}, [&, number](const decant::Result<arcade::At>& at) {
            CHECK(at);
            --open_asks;
            note(answered, number);
        });
    };
    bool is_talking = false;
    for (std::string order;;) {
        play_until(client, [&] { return is_talking ? say() : void(), has_input(); });
        if (!std::getline(std::cin, order)) return;
        if (order != "Report") is_talking = order == "Talk";
        if (std::optional<decant::Result<>> flushed; order == "Hush") {
            actor.flush(into(flushed));
            play_until(client, [&] { return flushed && open_asks == 0; });
            CHECK(*flushed);
        }
        const decant::Status status = client.status();
        std::cout << R"({"name":"cpp","node":)" << (status.node.empty() ? "null" : '"' + status.node + '"')
                  << R"(,"said":)" << said << R"(,"heard":[)" << heard << R"(],"answered":[)" << answered
                  << R"(],"rewinds":[)" << rewinds << R"(],"handovers":)" << status.handovers << R"(,"resumes":)"
                  << status.resumes << "}" << std::endl;
    }
}

int main(int count, char**) { count > 1 ? talk<arcade::RoomActor>("1") : talk<arcade::LobbyActor>("main"); }
