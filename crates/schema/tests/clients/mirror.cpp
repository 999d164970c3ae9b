// main.rs names the lines of the mistakes.
#include <iostream>
#include <sstream>

#include "game.hpp"
#include "knots.hpp"

void only_compiled(decant::Client& client) {
    auto room = *game::RoomActor::subscribe(client, "7");
    room.on_paid([](const game::Pay& paid) { std::cout << paid.coins; });
    room.watch([](const game::All& now, const game::All& before) { std::cout << (now.zoo == before.zoo); });
    const game::System system = game::System::Equals{1, {}, "text"};
    std::cout << std::get_if<game::System::Equals>(&system)->to_string << room.view()->only_in_client;
#ifdef MISTAKES
    std::cout << game::Pay{}.gems;
    (void)room.tell_pay({"1"});
    (void)room.tell_pay(game::All{});
#endif
    room.ask_pay(
        {1}, [](const decant::Outcome<std::uint64_t, std::string>& paid) { std::cout << paid.refusal.value_or(""); });
}

void only_compiled(new_::KnotActor& knot) {
    knot.watch([](const new_::View& now, const new_::View& before) { std::cout << (now.class_ == before.class_); });
    static_assert(new_::Token::EOF_ != new_::Token::Word && EOF < 0);
    std::cout << std::holds_alternative<new_::EINVAL_::NULL_>(new_::EINVAL_{});
    knot.on_closed2([](const new_::Literal& pushed) { std::cout << (pushed < new_::Literal{}); });
    knot.ask_tie(new_::Json::List{{new_::Json::Null{}}}, nullptr);
}

void print(const game::All& now, const game::All& before, bool is_first) {
    std::cout << (is_first ? "first " : "");
    for (const std::byte byte : (*decant::encode(now)).bytes) std::printf("%02x", static_cast<unsigned>(byte));
    std::array<std::string, 3> keys;
    decant::for_each_change(is_first ? decltype(now.rows){} : before.rows, now.rows,
                            [&](auto key, auto* old, auto* row) {
                                std::string& list = keys[!old ? 0 : !row ? 1 : 2];
                                list += (list.empty() ? "" : ",") + std::to_string(key);
                            });
    std::cout << " +" << keys[0] << " -" << keys[1] << " ~" << keys[2] << " " << std::boolalpha
              << (is_first || now.zoo != before.zoo) << "\n";
}

/// Any bytes may fail to fit, but must not harm the program, which the sanitizers watch.
void follow_damaged(const decant::detail::Mirror<game::All>& mirror, bool is_whole, std::string body,
                    unsigned& random) {
    const auto draw = [&] { return (random = random * 1103515245 + 12345) >> 8; };
    body[draw() % body.size()] = static_cast<char>(draw());
    if (draw() % 4 == 0) body.resize(draw() % body.size());
    // A copy of just its size has no slack behind it.
    const std::vector<char> exact(body.begin(), body.end());
    auto copy = mirror;
    copy.follow(is_whole, {exact.data(), exact.size()}, [](const game::All&, const game::All&) {});
}

int main() {
    decant::detail::Mirror<game::All> mirror;
    bool is_first = true;
    unsigned random = 1;
    for (std::string line; std::getline(std::cin, line);) {
        std::istringstream frames(line);
        for (std::string frame; frames >> frame;) {
            std::string body;
            for (auto at = frame.find(':') + 1; at < frame.size(); at += 2) {
                body += static_cast<char>(std::stoi(frame.substr(at, 2), nullptr, 16));
            }
            const bool is_whole = frame[0] == 'w';
            follow_damaged(mirror, is_whole, body, random);
            const auto followed = mirror.follow(is_whole, body, [&](const game::All& now, const game::All& before) {
                print(now, before, std::exchange(is_first, false));
            });
            if (followed == decant::detail::Followed::Changed) break;
            if (followed == decant::detail::Followed::Unreadable) std::cout << "stale\n", is_first = true;
        }
    }
}
