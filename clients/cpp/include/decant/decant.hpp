// Decant's client for C++17. It needs neither exceptions nor RTTI.
//
// Use a client and its channels on one thread at a time. Every listener and callback runs inside `Client::poll`.
// They may make any call, and may destroy their channel or their client.
#pragma once

#include "detail/mirror.hpp"
#include "detail/session.hpp"

namespace decant {

/// A numbered line to one actor. Each message on it runs once and in order, and each push arrives once and in order.
///
/// Destroying it leaves the channel. What was sent still runs, and none of its listeners or callbacks is called again.
class Channel {
public:
    /// One that isn't open, for a member that is assigned later.
    Channel() = default;
    Channel(Channel&&) noexcept = default;
    Channel& operator=(Channel&& other) noexcept {
        Channel old(std::move(other));
        std::swap(session_, old.session_);
        std::swap(line_, old.line_);
        return *this;
    }
    ~Channel() {
        if (!line_) return;
        leave();
        line_->is_dropped = true;
        // The failure of an ask that is cancelled must not pass for a tell's.
        for (const auto& ask : std::exchange(line_->listeners, {}).asks)
            line_->listeners.asks[ask.first] = [](std::string_view, const Error*) {};
    }

    /// Sends a message that needs no answer, and returns its number. If it fails later, `on_failed` hears of it.
    template <class M>
    Result<std::uint64_t> tell(std::string_view name, const M& body) {
        return send(name, body, decant_tell);
    }

    /// Sends a message. `done` is called once, with the answer or the failure, however long a move or a recovery takes.
    template <class T, class M>
    void ask(std::string_view name, const M& body, std::function<void(Result<T>)> done) {
        start_ask(name, body, std::move(done), [](std::string_view answer) {
            // A struct whose fields are all optional would take an `Err` for an unknown field.
            if (Shape<T>::form == Form::Struct && answer.substr(0, 5) == "\x81\xa3\x45rr") {
                return Result<T>(Error{Code::Malformed, "the answer is an Err, and its type is no Result"});
            }
            return decode<T>(answer.data(), answer.size());
        });
    }

    /// The same for a handler that replies with Rust's `Result<T, E>`.
    template <class T, class E, class M>
    void ask(std::string_view name, const M& body, std::function<void(Outcome<T, E>)> done) {
        start_ask(name, body, std::move(done), read_outcome<T, E>);
    }

    /// Calls `done` once all that was sent so far is committed. It fails if one of those tells fails meanwhile, or
    /// never runs.
    void flush(std::function<void(Result<>)> done) {
        auto& flushes = listeners().flushes;
        if (!done) return;
        if (line_->ack < line_->sent && !line_->closed) {
            return flushes.push_back({line_->sent, Unit{}, std::move(done)});
        }
        later(std::move(done), line_->ack < line_->sent ? Result<>(*line_->closed) : Result<>(Unit{}));
    }

    /// Closes the channel once all that was sent on it has run. `on_closed` then hears `Code::Left`.
    void leave() {
        if (is_open()) decant_leave(session_->handle, line_->number);
    }

    /// Whether it has been opened, and no poll has reported its end.
    bool is_open() const { return line_ && !line_->closed && session_->handle != 0; }
    /// Whether the actor has admitted it. It can send before that.
    bool is_joined() const { return is_open() && line_->is_joined; }

    /// Whether so much is unacknowledged that a fast sender should hold back.
    bool is_backlogged() const {
        bool answer = false;
        return is_open() && decant_is_backlogged(session_->handle, line_->number, &answer) == DECANT_CODE_OK && answer;
    }

    /// Each of these replaces the last listener of its kind. This one hears that the actor has admitted the channel.
    void on_joined(std::function<void()> listener) { listeners().joined = std::move(listener); }

    /// Hears the pushes and broadcasts of this name. One that is no `P` goes to `Config::on_error`.
    template <class P>
    void on_push(std::string_view name, std::function<void(const P&)> listener) {
        const std::string key(name);
        if (!listener) return void(listeners().pushes.erase(key));
        listeners().pushes[key] = {[session = session_.get(), key, hear = std::move(listener)](std::string_view body) {
            const Result<P> push = decode<P>(body.data(), body.size());
            push ? hear(*push) : session->report({Code::Malformed, "the push " + key + ": " + push.error().reason});
        }};
    }

    /// Hears the pushes that have no listener of their own.
    void on_other_push(std::function<void(std::string_view name, const Body&)> listener) {
        listeners().other_push = std::move(listener);
    }

    /// Hears that a real-time actor went back to its last save. The messages after `ran` run again by themselves.
    void on_rewound(std::function<void(std::uint64_t ran)> listener) { listeners().rewound = std::move(listener); }
    /// Hears of each tell that has failed.
    void on_failed(std::function<void(const Error&)> listener) { listeners().failed = std::move(listener); }
    /// Hears that the view is out of date until it next changes.
    void on_stale(std::function<void(const Error&)> listener) { listeners().stale = std::move(listener); }
    /// Hears that the channel is over, or was refused.
    void on_closed(std::function<void(const Error&)> listener) { listeners().closed = std::move(listener); }

protected:
    template <class V>
    void watch_as(std::function<void(const V&, const V&)> changed) {
        if (!is_open()) return;
        if (!line_->mirror) {
            line_->mirror = std::make_shared<detail::Mirror<V>>();
            decant_watch(session_->handle, line_->number);
        }
        const detail::Listener<const V&, const V&> listener(std::move(changed));
        listeners().viewed = {
            [session = session_.get(), line = line_.get(), listener](bool whole, std::string_view body) {
                auto& mirror = *static_cast<detail::Mirror<V>*>(line->mirror.get());
                const detail::Followed followed = mirror.follow(whole, body, listener);
                if (followed == detail::Followed::NeedsWhole) decant_watch(session->handle, line->number);
                if (followed != detail::Followed::Unreadable) return;
                session->report(line->listeners.stale,
                                {Code::Malformed, "the view doesn't fit these types: " + mirror.error});
            }};
    }

    template <class V>
    const V* view_as() const {
        return line_ && line_->mirror ? static_cast<const detail::Mirror<V>*>(line_->mirror.get())->view() : nullptr;
    }

private:
    friend class Client;

    Channel(std::shared_ptr<detail::Session> session, std::shared_ptr<detail::Line> line)
        : session_(std::move(session)), line_(std::move(line)) {}

    detail::Listeners& listeners() {
        if (line_) return line_->listeners;
        std::fputs("decant: a Channel was used before it was opened, or after it was moved from\n", stderr);
        std::abort();
    }

    template <class M>
    Result<std::uint64_t> send(std::string_view name, const M& message, decltype(&decant_tell) call) {
        if (!is_open()) {
            return line_ && line_->closed ? *line_->closed
                                          : Error{Code::Invalid, "the channel is not open", Scope::Channel};
        }
        const Result<Body> body = encode(message);
        if (!body) return body.error();
        const DecantBody bytes{reinterpret_cast<const std::uint8_t*>(body->bytes.data()), body->bytes.size()};
        const DecantCode code = call(session_->handle, line_->number, detail::text(name), bytes, &line_->sent);
        return code == DECANT_CODE_OK ? Result<std::uint64_t>(line_->sent) : detail::failure(code);
    }

    template <class M, class R, class Read>
    void start_ask(std::string_view name, const M& body, std::function<void(R)> done, Read read) {
        auto& asks = listeners().asks;
        if (!done) done = [session = session_.get()](R answer) { answer ? void() : session->report(answer.error()); };
        const Result<std::uint64_t> seq = send(name, body, decant_ask);
        if (!seq) return later(std::move(done), R(seq.error()));
        asks[*seq] = [finish = std::move(done), read](std::string_view answer, const Error* failure) {
            finish(failure ? R(*failure) : read(answer));
        };
    }

    template <class R>
    void later(std::function<void(R)> done, R result) {
        session_->later([line = line_, finish = std::move(done), outcome = std::move(result)] {
            if (!line->is_dropped) finish(outcome);
        });
    }

    template <class T, class E>
    static Outcome<T, E> read_outcome(std::string_view answer) {
        detail::Reader in(answer);
        std::size_t count = 0;
        std::string_view name;
        if (!in.map(count) || count != 1 || !in.text(name) || (name != "Ok" && name != "Err")) {
            in.expected("a Result");
        } else if (T value{}; name == "Ok") {
            if (detail::read_whole(in, value)) return Outcome<T, E>(std::move(value));
        } else if (Outcome<T, E> refused(Error{Code::Refused, "the actor has answered with an Err"});
                   detail::read_whole(in, refused.refusal.emplace())) {
            return refused;
        }
        return Error{Code::Malformed, std::move(in.error)};
    }

    std::shared_ptr<detail::Session> session_;
    std::shared_ptr<detail::Line> line_;
};

/// A session with a cluster. A thread of its own keeps it connected through drains and crashes, however rarely it is
/// polled.
///
/// Destroying it doesn't wait, so what was not acknowledged may or may not run. No callback is called after that.
class Client {
public:
    /// Begins to connect. It fails only for a bad configuration, and the client can join actors at once.
    static Result<Client> connect(Config config) {
        const auto timeout = config.connect_timeout.count();
        if (timeout <= 0 || timeout > 0xffffffffLL)
            return Error{Code::Invalid, "`connect_timeout` is not 1 ms to 49 days"};
        std::vector<DecantText> doors(config.doors.size());
        std::transform(config.doors.begin(), config.doors.end(), doors.begin(), detail::text);
        const DecantConfig given{DECANT_INTERFACE_VERSION,
                                 doors.data(),
                                 doors.size(),
                                 detail::text(config.token),
                                 detail::text(config.authorities),
                                 static_cast<std::uint32_t>(timeout),
                                 config.on_token_wanted != nullptr};
        DecantClient handle = 0;
        if (const DecantCode code = decant_connect(&given, &handle); code != DECANT_CODE_OK)
            return detail::failure(code);
        Client client;
        client.session_ = std::make_shared<detail::Session>(handle, std::move(config));
        return Result<Client>(std::move(client));
    }

    /// One without a session, for a member that is assigned later. Polling it does nothing.
    Client() = default;
    Client(Client&&) noexcept = default;
    Client& operator=(Client&& other) noexcept {
        Client old(std::move(other));
        std::swap(session_, old.session_);
        return *this;
    }
    ~Client() {
        if (session_) session_->destroy();
    }

    /// Calls the listeners for all that has happened since the last poll. Call it once a frame.
    void poll() {
        // The copy keeps the session alive if a listener destroys this client.
        if (session_ && !session_->is_idle()) std::shared_ptr<detail::Session>(session_)->poll();
    }

    /// Opens a channel to an actor such as `room/7`. A generated class's own `join` gives one with types.
    template <class Typed = Channel>
    Result<Typed> join(std::string_view actor, bool subscribe = false) {
        const auto line = std::make_shared<detail::Line>();
        const DecantCode code = decant_join(handle(), detail::text(actor), subscribe, &line->number);
        if (code != DECANT_CODE_OK) return detail::failure(code);
        session_->lines[line->number] = line;
        Typed channel;
        static_cast<Channel&>(channel) = Channel(session_, line);
        return Result<Typed>(std::move(channel));
    }

    /// Like `join`, and also gets the actor's broadcasts.
    Result<Channel> subscribe(std::string_view actor) { return join(actor, true); }

    /// Replaces the token. It counts for the messages after it. If a door refuses it, `Config::on_error` hears of that.
    Result<> set_token(std::string_view token) {
        const DecantCode code = decant_set_token(handle(), detail::text(token));
        return code == DECANT_CODE_OK ? Result<>(Unit{}) : detail::failure(code);
    }

    /// Leaves every channel, and disconnects once all that was sent has run. Poll on until `done` is called.
    /// It fails if a tell fails meanwhile or a message never runs, and also if a tell of an earlier channel never ran.
    void close(std::function<void(Result<>)> done = nullptr) {
        if (session_) session_->close(std::move(done));
    }

    /// The state of the connection at the last poll.
    Status status() const { return session_ ? session_->status : Status{}; }

private:
    DecantClient handle() const { return session_ ? session_->handle : 0; }

    std::shared_ptr<detail::Session> session_;
};

}  // namespace decant
