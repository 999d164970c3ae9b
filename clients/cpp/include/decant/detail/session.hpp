// What a client and its channels share, and how a poll's events reach their listeners.
#pragma once

#include <atomic>
#include <chrono>
#include <deque>
#include <functional>

#include "../result.hpp"

namespace decant {

/// The state of a client's connection, for display.
struct Status {
    /// The node that holds the connection. It is empty while there is none.
    std::string node;
    /// Planned changes of connection, connections made because the last was lost, and new tokens that were accepted.
    std::uint64_t handovers = 0, resumes = 0, renewals = 0;
    /// Why the session is over, once it is.
    std::optional<Error> ended;
};

/// How to reach a cluster, and the client's own listeners.
struct Config {
    /// Some `wss://` or `ws://` URLs. The cluster names more once one of them has answered.
    std::vector<std::string> doors;
    std::string token;
    /// The PEM of the only certificate authorities to trust. If it is empty, the system's are trusted.
    std::string authorities;
    /// How long the first connection may take. Later ones are tried for ever.
    std::chrono::milliseconds connect_timeout{15000};
    /// The token expires soon, has expired, or was denied. Fetch another, and call `Client::set_token` when you have
    /// it.
    std::function<void()> on_token_wanted;
    std::function<void(const Status&)> on_status;
    /// Gets each failure that no other listener gets. Without it, such failures are printed to stderr.
    std::function<void(const Error&)> on_error;
};

namespace detail {

inline DecantText text(std::string_view text) { return {text.data(), text.size()}; }
inline std::string_view view(DecantText text) { return {text.data, text.size}; }
inline std::string_view view(DecantBody body) { return {reinterpret_cast<const char*>(body.data), body.size}; }
inline Error failure(DecantCode code) {
    return {static_cast<Code>(code), decant_last_error(), static_cast<Scope>(decant_last_scope())};
}

/// A function that may be replaced or dropped while it runs.
template <class... Arguments>
class Listener {
public:
    using Function = std::function<void(Arguments...)>;

    Listener() = default;
    Listener(Function function) : function_(function ? std::make_shared<Function>(std::move(function)) : nullptr) {}

    /// Returns whether there was one to call.
    bool operator()(Arguments... arguments) const {
        const auto running = function_;
        return running && ((*running)(std::forward<Arguments>(arguments)...), true);
    }

private:
    std::shared_ptr<Function> function_;
};

using Done = std::function<void(Result<>)>;
/// Gets an ask's answer, or else its failure.
using Answered = std::function<void(std::string_view body, const Error* failure)>;

struct Flush {
    std::uint64_t upto = 0;
    Result<> result = Unit{};
    Done done;
};

/// All of a channel that can call the game.
struct Listeners {
    Listener<> joined;
    std::map<std::string, Listener<std::string_view>, std::less<>> pushes;
    Listener<std::string_view, const Body&> other_push;
    Listener<std::uint64_t> rewound;
    Listener<bool, std::string_view> viewed;
    Listener<const Error&> failed, stale, closed;
    std::map<std::uint64_t, Answered> asks;
    std::deque<Flush> flushes;
};

struct Line {
    DecantChannel number = 0;
    Listeners listeners;
    /// A `Mirror<V>`, whose type only the generated class knows.
    std::shared_ptr<void> mirror;
    std::uint64_t sent = 0, ack = 0;
    bool is_joined = false;
    std::optional<Error> closed;
    /// Whether the game has destroyed its `Channel`.
    bool is_dropped = false;
};

class Session {
public:
    Session(DecantClient client, Config config) : handle(client), config_(std::move(config)) {
        static_assert(sizeof(std::atomic<bool>) == sizeof(bool) && std::atomic<bool>::is_always_lock_free);
        const bool* flag = nullptr;
        if (decant_news_flag(client, &flag) == DECANT_CODE_OK)
            has_news_ = reinterpret_cast<const std::atomic<bool>*>(flag);
    }

    /// Whether a poll would do nothing. It touches little memory, since a frame leaves the caches cold.
    bool is_idle() const { return !has_work_ && has_news_ && !has_news_->load(std::memory_order_relaxed); }

    /// It is 0 once the game has destroyed its `Client`.
    DecantClient handle;
    Status status;
    std::map<DecantChannel, std::shared_ptr<Line>> lines;

    /// Has the next poll make this call, since no listener runs outside a poll.
    void later(std::function<void()> call) {
        if (handle != 0) due_.push_back(std::move(call));
        has_work_ = true;
    }

    void report(const Error& error) const {
        if (handle == 0) return;
        if (config_.on_error) return config_.on_error(error);
        std::fprintf(stderr, "decant: %s\n", error.reason.c_str());
    }

    void report(const Listener<const Error&>& listener, const Error& error) const {
        if (!listener(error)) report(error);
    }

    void close(Done done) {
        decant_close(handle);
        closes_.push_back(std::move(done));
        has_work_ = true;
    }

    void destroy() {
        const DecantClient client = std::exchange(handle, 0);
        is_polling_ ? void(doomed_ = client) : void(decant_destroy(client));
        for (const auto& line : std::exchange(lines, {})) std::exchange(line.second->listeners, {});
        due_.clear();
    }

    /// If a listener throws, the next poll goes on with the next event.
    void poll() {
        if (std::exchange(is_polling_, true)) return;
        has_work_ = true;
        const std::unique_ptr<Session, void (*)(Session*)> finish(this, [](Session* session) {
            session->is_polling_ = false;
            if (session->doomed_ != 0) decant_destroy(std::exchange(session->doomed_, 0));
        });
        for (auto left = due_.size(); left > 0 && !due_.empty(); --left) take_first(due_)();
        if (events_left_ == 0 && handle != 0 && !status.ended) {
            const DecantCode code = decant_poll(handle, &next_event_, &events_left_);
            if (code != DECANT_CODE_OK) {
                closed_ = Error{static_cast<Code>(code), decant_last_error(), Scope::Session};
                end(closed_.error());
            }
        }
        while (events_left_ > 0 && handle != 0) --events_left_, dispatch(*next_event_++);
        while (status.ended && handle != 0 && !closes_.empty()) {
            if (const Done done = take_first(closes_)) done(closed_);
        }
        has_work_ = !due_.empty();
    }

private:
    template <class T>
    static T take_first(std::deque<T>& queue) {
        T first = std::move(queue.front());
        queue.pop_front();
        return first;
    }

    static Error error_of(const DecantEvent& event) {
        const DecantError& error = event.error;
        const std::uint64_t seq = event.kind == DECANT_KIND_CLOSED ? 0 : event.seq;
        return {static_cast<Code>(error.code), std::string(view(error.reason)), static_cast<Scope>(error.scope), seq};
    }

    /// Fails those that wait for this message.
    static void spoil(std::deque<Flush>& flushes, std::uint64_t seq, const Error& error) {
        for (Flush& flush : flushes)
            if (flush.upto >= seq && flush.result) flush.result = error;
    }

    void dispatch(const DecantEvent& event) {
        if (event.kind == DECANT_KIND_STATUS) {
            const DecantStatus& now = event.status;
            status = {std::string(view(now.node)), now.handovers, now.resumes, now.renewals, std::nullopt};
            if (config_.on_status) config_.on_status(status);
        } else if (event.kind == DECANT_KIND_TOKEN_WANTED) {
            config_.on_token_wanted();
        } else if (event.kind == DECANT_KIND_RENEWAL_FAILED) {
            Error error = error_of(event);
            error.reason.insert(0, "the new token was refused: ");
            report(error);
        } else if (event.kind == DECANT_KIND_LOST) {
            closed_ = error_of(event);
        } else if (event.kind == DECANT_KIND_ENDED) {
            end(error_of(event));
        } else if (const auto found = lines.find(event.channel); found != lines.end()) {
            const auto line = found->second;
            if (event.kind == DECANT_KIND_CLOSED) lines.erase(found);
            dispatch(event, *line);
        }
    }

    void dispatch(const DecantEvent& event, Line& line) {
        Listeners& listeners = line.listeners;
        if (event.kind == DECANT_KIND_JOINED) {
            line.is_joined = true;
            listeners.joined();
        } else if (event.kind == DECANT_KIND_PUSH) {
            const auto found = listeners.pushes.find(view(event.name));
            if (found != listeners.pushes.end() && found->second(view(event.body))) return;
            const auto* first = reinterpret_cast<const std::byte*>(event.body.data);
            listeners.other_push(view(event.name), Body{Bytes(first, first + event.body.size)});
        } else if (event.kind == DECANT_KIND_ANSWER) {
            if (const auto ask = listeners.asks.extract(event.seq)) ask.mapped()(view(event.body), nullptr);
        } else if (event.kind == DECANT_KIND_FAILED) {
            const Error error = error_of(event);
            if (const auto ask = listeners.asks.extract(event.seq)) return ask.mapped()({}, &error);
            spoil(listeners.flushes, event.seq, error);
            report(listeners.failed, error);
        } else if (event.kind == DECANT_KIND_REWOUND) {
            listeners.rewound(event.seq);
        } else if (event.kind == DECANT_KIND_VIEW || event.kind == DECANT_KIND_PATCH) {
            listeners.viewed(event.kind == DECANT_KIND_VIEW, view(event.body));
        } else if (event.kind == DECANT_KIND_STALE && !line.is_dropped) {
            report(listeners.stale, error_of(event));
        } else if (event.kind == DECANT_KIND_ACKED) {
            line.ack = event.seq;
            finish_flushes(line);
        } else if (event.kind == DECANT_KIND_CLOSED) {
            const Error error = error_of(event);
            const bool has_lost = line.ack < line.sent;
            line.closed = error;
            spoil(listeners.flushes, line.ack + 1, error);
            finish_flushes(line);
            const bool is_news = error.scope == Scope::Channel && error.code != Code::Left && !line.is_dropped;
            if (!listeners.closed(error) && (is_news || has_lost)) report(error);
            std::exchange(listeners, {});
        }
    }

    static void finish_flushes(Line& line) {
        auto& flushes = line.listeners.flushes;
        while (!flushes.empty() && (flushes.front().upto <= line.ack || line.closed)) {
            Flush flush = take_first(flushes);
            flush.done(std::move(flush.result));
        }
    }

    void end(const Error& error) {
        status.node.clear();
        status.ended = error;
        if (config_.on_status) config_.on_status(status);
        if (error.code != Code::Left) report(error);
    }

    Config config_;
    std::deque<std::function<void()>> due_;
    std::deque<Done> closes_;
    /// What they get once the session is over.
    Result<> closed_ = Unit{};
    const DecantEvent* next_event_ = nullptr;
    std::size_t events_left_ = 0;
    const std::atomic<bool>* has_news_ = nullptr;
    /// Whether the next poll has calls to make even without news.
    bool has_work_ = false;
    bool is_polling_ = false;
    /// A client that was destroyed inside its poll, whose events must outlive that.
    DecantClient doomed_ = 0;
};

}  // namespace detail
}  // namespace decant
