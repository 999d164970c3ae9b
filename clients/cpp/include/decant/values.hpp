// The types that stand for Rust's where the standard library has none, and how a generated file describes its own.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

namespace decant {

/// Rust's `()`.
using Unit = std::monostate;

/// Rust's `Bytes` and `Blob`.
using Bytes = std::vector<std::byte>;

/// Any value, as its MessagePack. It stands for Rust's `Opaque`.
struct Body {
    Bytes bytes{std::byte{0xc0}};

    friend bool operator==(const Body& a, const Body& b) { return a.bytes == b.bytes; }
    friend bool operator!=(const Body& a, const Body& b) { return a.bytes != b.bytes; }
    friend bool operator<(const Body& a, const Body& b) { return a.bytes < b.bytes; }
};

/// An integer of 128 bits, which is `high` * 2^64 + `low`.
template <class High>
struct Wide {
    High high = 0;
    std::uint64_t low = 0;

    friend bool operator==(const Wide& a, const Wide& b) { return a.high == b.high && a.low == b.low; }
    friend bool operator!=(const Wide& a, const Wide& b) { return !(a == b); }
    friend bool operator<(const Wide& a, const Wide& b) { return a.high != b.high ? a.high < b.high : a.low < b.low; }
};
using U128 = Wide<std::uint64_t>;
using I128 = Wide<std::int64_t>;

/// A value on the heap, for a type that contains itself. A copy of the box copies the value.
template <class T>
class Box {
public:
    /// It makes its default value only when that is used, since the value may hold another box.
    Box() = default;
    /// Being a template, it makes the compiler ask nothing about a `T` that is still incomplete.
    template <class U, std::enable_if_t<std::is_same_v<std::decay_t<U>, T>, int> = 0>
    Box(U&& value) : value_(new T(std::forward<U>(value))) {}  // NOLINT(bugprone-forwarding-reference-overload)
    Box(const Box& other) : value_(other.value_ ? new T(*other.value_) : nullptr) {}
    Box(Box&& other) noexcept : value_(std::exchange(other.value_, nullptr)) {}
    ~Box() { delete value_; }

    Box& operator=(Box other) noexcept {
        std::swap(value_, other.value_);
        return *this;
    }

    T& operator*() { return *(value_ ? value_ : value_ = new T()); }
    const T& operator*() const { return value_ ? *value_ : unset(); }
    T* operator->() { return &**this; }
    const T* operator->() const { return &**this; }

    friend bool operator==(const Box& a, const Box& b) { return a.value_ == b.value_ || *a == *b; }
    friend bool operator!=(const Box& a, const Box& b) { return !(a == b); }
    friend bool operator<(const Box& a, const Box& b) { return a.value_ != b.value_ && *a < *b; }

private:
    static const T& unset() {
        static const T value{};
        return value;
    }

    T* value_ = nullptr;
};

/// A string literal, which may have zeros in it.
struct Literal : std::string_view {
    constexpr Literal() = default;
    template <std::size_t N>
    constexpr Literal(const char (&text)[N]) : std::string_view(text, N - 1) {}
};

/// How a generated type is sent. A constant is a variant without contents.
enum class Form { Other, Struct, Tuple, Newtype, Constant, Enum };

/// A generated file specializes this for each of its types.
///
/// An enum has `names`. The others have `size`, and `fields(visit)`, which calls `visit(member, name, otherwise)`
/// for each field while that returns true. `otherwise` is the MessagePack of a field that a body lacks, or empty.
template <class T>
struct Shape {
    static constexpr Form form = Form::Other;
};

template <class T>
inline constexpr bool is_record = Shape<T>::form != Form::Other&& Shape<T>::form != Form::Enum;

/// A generated file brings these into its namespace.
namespace operators {

template <class T, std::enable_if_t<is_record<T>, int> = 0>
bool operator==(const T& a, const T& b) {
    return Shape<T>::fields([&](auto member, Literal, Literal) { return a.*member == b.*member; });
}

template <class T, std::enable_if_t<is_record<T>, int> = 0>
bool operator!=(const T& a, const T& b) {
    return !(a == b);
}

template <class T, std::enable_if_t<is_record<T>, int> = 0>
bool operator<(const T& a, const T& b) {
    bool is_less = false;
    Shape<T>::fields([&](auto member, Literal, Literal) {
        if (a.*member == b.*member) return true;
        is_less = a.*member < b.*member;
        return false;
    });
    return is_less;
}

}  // namespace operators

/// Calls `changed(key, before, now)` for each row in which two maps differ. `before` is null for a row that
/// was added, and `now` for one that was removed.
template <class K, class V, class Changed>
void for_each_change(const std::map<K, V>& before, const std::map<K, V>& now, Changed&& changed) {
    const V* none = nullptr;
    for (auto old = before.begin(), row = now.begin(); old != before.end() || row != now.end();) {
        if (row == now.end() || (old != before.end() && old->first < row->first)) {
            changed(old->first, &old->second, none);
            ++old;
        } else if (old == before.end() || row->first < old->first) {
            changed(row->first, none, &row->second);
            ++row;
        } else {
            if (!(old->second == row->second)) changed(row->first, &old->second, &row->second);
            ++old, ++row;
        }
    }
}

}  // namespace decant
