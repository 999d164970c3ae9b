// What the test programs share.
#pragma once

#include <poll.h>

#include <decant/decant.hpp>
#include <iostream>
#include <sstream>
#include <thread>

#define CHECK(condition) ((condition) ? void() : fail(__FILE__ ":" + std::to_string(__LINE__) + ": " #condition))

[[noreturn]] inline void fail(const std::string& reason) {
    std::cerr << reason << std::endl;
    std::_Exit(1);
}

inline std::string setting(const char* name) {
    const char* value = std::getenv(name);
    return value ? value : (fail(std::string(name) + " is not set"), "");
}

/// Any failure that no listener expects fails the program.
inline decant::Config config() {
    decant::Config config;
    std::istringstream doors(setting("DECANT_DOORS"));
    for (std::string door; doors >> door;) config.doors.push_back(door);
    config.token = setting("DECANT_TOKEN");
    config.authorities = setting("DECANT_AUTHORITIES");
    config.on_error = [](const decant::Error& error) { fail("an unexpected error: " + error.reason); };
    return config;
}

inline void play_until(decant::Client& client, const std::function<bool()>& is_done) {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(2);
    for (; client.poll(), !is_done(); std::this_thread::sleep_for(std::chrono::milliseconds(4))) {
        CHECK(std::chrono::steady_clock::now() < deadline);
    }
}

/// A callback that keeps what it is given.
template <class T>
auto into(std::optional<T>& kept) {
    return [&kept](T given) {
        CHECK(!kept);
        kept = std::move(given);
    };
}

/// Whether the test has written a line, or closed the input. It writes no other until this one is answered.
inline bool has_input() {
    pollfd input{0, POLLIN, 0};
    return ::poll(&input, 1, 0) > 0;
}
