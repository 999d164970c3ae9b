// Mirrors a skirmish or a siege. See testing/e2e/tests/clients/watchers/mod.rs.
#include "game_loop.hpp"
#include "skirmish.hpp"

template <class Actor>
void watch() {
    // Each unit's part of the checksum.
    std::map<std::uint32_t, std::uint64_t> parts;
    auto client = *decant::Client::connect(config());
    auto room = *Actor::join(client, "1");
    room.watch([&](const skirmish::Sight& now, const skirmish::Sight& before) {
        decant::for_each_change(before.units, now.units, [&](std::uint32_t id, auto*, auto* unit) {
            if (!unit) return CHECK(parts.erase(id) == 1);
            parts[id] = id + static_cast<std::uint64_t>(8 * (unit->x + unit->y)) + unit->health;
        });
        std::uint64_t sum = 0;
        for (const auto& part : parts) sum += part.second;
        for (const auto id : now.fallen) sum += id;
        for (const auto& line : now.news) sum += line.size();
        CHECK(sum == now.checksum);
    });
    for (std::string line;
         play_until(client, [&] { return room.view() && has_input(); }), std::getline(std::cin, line);) {
        for (const std::byte byte : (*decant::encode(*room.view())).bytes)
            std::printf("%02x", static_cast<unsigned>(byte));
        std::cout << std::endl;
    }
}

int main(int, char** arguments) {
    arguments[1] == std::string("siege") ? watch<skirmish::SiegeActor>() : watch<skirmish::SkirmishActor>();
}
