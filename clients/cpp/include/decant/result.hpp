// How the client reports failures, without exceptions.
#pragma once

#include <cstdio>
#include <cstdlib>

#include "decant.h"
#include "detail/codec.hpp"

namespace decant {

/// Why something has failed. decant.h describes each.
enum class Code {
    /// The handler has answered with Rust's `Err`, which is in `Outcome::refusal`.
    Refused = -1,
    Invalid = DECANT_CODE_INVALID,
    Internal = DECANT_CODE_INTERNAL,
    Backlog = DECANT_CODE_BACKLOG,
    Malformed = DECANT_CODE_MALFORMED,
    TooLarge = DECANT_CODE_TOO_LARGE,
    Unknown = DECANT_CODE_UNKNOWN,
    Denied = DECANT_CODE_DENIED,
    Panicked = DECANT_CODE_PANICKED,
    Halted = DECANT_CODE_HALTED,
    Left = DECANT_CODE_LEFT,
    Ended = DECANT_CODE_ENDED,
    TooSlow = DECANT_CODE_TOO_SLOW,
    Expired = DECANT_CODE_EXPIRED,
    Superseded = DECANT_CODE_SUPERSEDED,
    Unavailable = DECANT_CODE_UNAVAILABLE,
    Limited = DECANT_CODE_LIMITED,
};

/// What a failure has ended. decant.h says what has then become of the messages.
enum class Scope { Message = DECANT_SCOPE_MESSAGE, Channel = DECANT_SCOPE_CHANNEL, Session = DECANT_SCOPE_SESSION };

struct Error {
    Code code = Code::Invalid;
    std::string reason;
    Scope scope = Scope::Message;
    /// The number of the message that has failed. It is 0 for one that was never sent, and for other failures.
    std::uint64_t seq = 0;
};

/// A value or an error. To take the one that it lacks is a bug, which stops the program with a message.
template <class T = Unit>
class [[nodiscard]] Result {
public:
    Result(T value) : value_(std::move(value)) {}
    Result(Error error) : error_(std::move(error)) {}

    bool ok() const { return value_.has_value(); }
    explicit operator bool() const { return ok(); }

    T& operator*() & { return value_ ? *value_ : (stop(error_.reason), *value_); }
    const T& operator*() const& { return value_ ? *value_ : (stop(error_.reason), *value_); }
    T operator*() && { return std::move(**this); }
    T* operator->() { return &**this; }
    const T* operator->() const { return &**this; }

    const Error& error() const { return value_ ? (stop("it has no error"), error_) : error_; }

private:
    [[noreturn]] static void stop(const std::string& reason) {
        std::fprintf(stderr, "decant: a Result was used without a check: %s\n", reason.c_str());
        std::abort();
    }

    std::optional<T> value_;
    Error error_;
};

/// The answer of a handler that replies with Rust's `Result<T, E>`.
template <class T, class E>
struct Outcome : Result<T> {
    using Result<T>::Result;

    /// What was inside the `Err`. The error's code is then `Refused`.
    std::optional<E> refusal;
};

/// The MessagePack of a value of a standard or a generated type.
template <class T>
Result<Body> encode(const T& value) {
    detail::Writer out;
    out.out.reserve(128);
    if (!detail::write(out, value)) return Error{Code::Invalid, std::move(out.error)};
    return Body{std::move(out.out)};
}

/// Reads one MessagePack value. It skips the fields that `T` lacks, and fails at anything else that doesn't fit.
template <class T>
Result<T> decode(const void* data, std::size_t size) {
    detail::Reader in(data, size);
    T value{};
    if (!detail::read_whole(in, value)) return Error{Code::Malformed, std::move(in.error)};
    return value;
}

template <class T>
Result<T> decode(const Body& body) {
    return decode<T>(body.bytes.data(), body.bytes.size());
}

}  // namespace decant
