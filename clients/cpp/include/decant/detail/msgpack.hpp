// MessagePack, item by item.
#pragma once

#include <cstring>
#include <limits>

#include "../values.hpp"

namespace decant::detail {

/// The extension for a nil inside Rust's `Some`. Its one byte counts the `Some`.
inline constexpr std::uint8_t some_nil = 127;

/// Far more levels than a body may have. It only protects the stack.
inline constexpr int most_levels = 256;

template <class To, class From>
To bits_of(From value) {
    To bits{};
    std::memcpy(&bits, &value, sizeof bits);
    return bits;
}

/// Each call that returns false has put its reason into `error`.
class Reader {
public:
    Reader() = default;
    Reader(const void* data, std::size_t size) : at_(static_cast<const std::uint8_t*>(data)), end_(at_ + size) {}
    explicit Reader(std::string_view bytes) : Reader(bytes.data(), bytes.size()) {}

    std::string error;
    /// How many fields were skipped, since only a newer game has them.
    std::size_t skipped_fields = 0;
    int level = 0;

    bool fail(std::string reason) {
        error = std::move(reason);
        return false;
    }
    bool expected(const char* what) { return fail(std::string(what) + " was expected"); }

    bool is_at_end() const { return at_ == end_; }
    bool is_at_list() const { return tag() >> 4 == 9 || tag() == 0xdc || tag() == 0xdd; }
    bool is_at_map() const { return tag() >> 4 == 8 || tag() == 0xde || tag() == 0xdf; }
    bool is_at_text() const { return tag() >> 5 == 5 || (tag() >= 0xd9 && tag() <= 0xdb); }
    bool is_at_bytes() const { return tag() >= 0xc4 && tag() <= 0xc6; }
    bool is_at_extension() const { return (tag() >= 0xc7 && tag() <= 0xc9) || (tag() >= 0xd4 && tag() <= 0xd8); }

    /// Takes a nil, or else enters one `Some`.
    bool take_nil() {
        const bool is_in_some = tag() == 0xd4 && left() >= 3 && at_[1] == some_nil;
        if (is_in_some ? somes_++ < at_[2] : tag() != 0xc0) return false;
        at_ += is_in_some ? 3 : 1;
        somes_ = 0;
        return true;
    }

    bool boolean(bool& value) {
        if (tag() != 0xc2 && tag() != 0xc3) return expected("a bool");
        value = *at_++ == 0xc3;
        return true;
    }

    template <class T>
    bool integer(T& value) {
        const unsigned first = tag();
        const bool is_small = first < 0x80 || first >= 0xe0;
        if (!is_small && (first < 0xcc || first > 0xd3)) return expected("an integer");
        const unsigned width = is_small ? 1 : 1U << (first & 3);
        at_ += is_small ? 0 : 1;
        std::uint64_t bits = 0;
        if (!number(width, bits)) return false;
        const bool is_negative = first >= 0xd0 && bits >> (8 * width - 1) != 0;
        if (is_negative) bits |= ~std::uint64_t{0} << (8 * width - 1);
        // The parentheses keep out the macro of Windows.
        const auto most = static_cast<std::uint64_t>((std::numeric_limits<T>::max)());
        if (is_negative ? !std::is_signed_v<T> || ~bits > most : bits > most) return expected("a narrower integer");
        value = static_cast<T>(bits);
        return true;
    }

    bool real(float& value) {
        std::uint64_t bits = 0;
        if (!take(0xca) || !number(4, bits)) return expected("an f32");
        value = bits_of<float>(static_cast<std::uint32_t>(bits));
        return true;
    }

    bool real(double& value) {
        if (float narrow = 0; tag() == 0xca) return real(narrow) && (value = static_cast<double>(narrow), true);
        std::uint64_t bits = 0;
        if (!take(0xcb) || !number(8, bits)) return expected("an f64");
        value = bits_of<double>(bits);
        return true;
    }

    bool text(std::string_view& value) {
        std::size_t size = 0;
        return is_at_text() ? length(0xa0, 0xd9, 1, size) && span(size, value) : expected("a text");
    }

    bool bytes(std::string_view& value) {
        std::size_t size = 0;
        return is_at_bytes() ? length(0, 0xc4, 1, size) && span(size, value) : expected("a string of bytes");
    }

    /// The first byte of `value` is the extension's type.
    bool extension(std::string_view& value) {
        if (!is_at_extension()) return expected("an extension");
        if (tag() >= 0xd4) return span(1 + (std::size_t{1} << (*at_++ - 0xd4)), value);
        std::size_t size = 0;
        return length(0, 0xc7, 1, size) && span(1 + size, value);
    }

    bool list(std::size_t& count) { return is_at_list() ? length(0x90, 0xdc, 2, count) : expected("a list"); }
    bool map(std::size_t& count) { return is_at_map() ? length(0x80, 0xde, 2, count) : expected("a map"); }

    /// Passes over a whole value, and gives its bytes.
    bool value(std::string_view& whole) {
        const auto* start = at_;
        for (std::uint64_t values = 1; values > 0; --values) {
            std::size_t count = 0;
            const unsigned first = tag(), width = first >= 0xca && first <= 0xd3 ? 1U << (first & 3) : 0;
            const bool is_read = is_at_list()        ? list(count)
                                 : is_at_map()       ? map(count) && (values += count, true)
                                 : is_at_text()      ? text(whole)
                                 : is_at_bytes()     ? bytes(whole)
                                 : is_at_extension() ? extension(whole)
                                                     : span(1 + width, whole);
            if (!is_read) return false;
            values += count;
        }
        whole = {reinterpret_cast<const char*>(start), static_cast<std::size_t>(at_ - start)};
        return true;
    }

    bool skip() {
        std::string_view skipped;
        return value(skipped);
    }

    /// The next value, less the `Some` that were entered.
    bool body(Body& body) {
        std::string_view whole;
        if (!value(whole)) return false;
        const auto* first = reinterpret_cast<const std::byte*>(whole.data());
        body.bytes.assign(first, first + whole.size());
        if (somes_ > 0 && whole.size() == 3 && whole[0] == '\xd4' && whole[1] == some_nil) {
            body.bytes[2] = static_cast<std::byte>(static_cast<unsigned>(body.bytes[2]) - somes_);
            if (body.bytes[2] == std::byte{0}) body = {};
        }
        somes_ = 0;
        return true;
    }

private:
    /// At the end it is the marker that MessagePack never uses.
    unsigned tag() const { return at_ == end_ ? 0xc1 : *at_; }
    std::size_t left() const { return static_cast<std::size_t>(end_ - at_); }
    bool take(unsigned wanted) { return tag() == wanted && (++at_, true); }

    bool span(std::size_t size, std::string_view& value) {
        if (size > left()) return fail("the bytes end too early");
        value = {reinterpret_cast<const char*>(at_), size};
        at_ += size;
        return true;
    }

    bool number(unsigned width, std::uint64_t& value) {
        std::string_view digits;
        if (!span(width, digits)) return false;
        for (const char digit : digits) value = value << 8 | static_cast<std::uint8_t>(digit);
        return true;
    }

    /// A short length is in the tag. The width of a longer one doubles with each tag after `first_long`.
    bool length(unsigned first_short, unsigned first_long, unsigned width, std::size_t& count) {
        const unsigned first = *at_++;
        std::uint64_t read = first < 0xc0 ? first - first_short : 0;
        if (first >= 0xc0 && !number(width << (first - first_long), read)) return false;
        count = static_cast<std::size_t>(read);
        return read <= left() || fail("the bytes end too early");
    }

    const std::uint8_t* at_ = nullptr;
    const std::uint8_t* end_ = nullptr;
    /// How many of the `Some` around the next nil have been entered.
    unsigned somes_ = 0;
};

class Writer {
public:
    Bytes out;
    std::string error;
    int level = 0;
    /// How many `Some` were entered since the last item.
    unsigned somes = 0;

    bool fail(std::string reason) {
        error = std::move(reason);
        return false;
    }

    void write_nil() { somes == 0 ? item(0xc0) : item(0xd4, 2, unsigned{some_nil} << 8 | somes); }
    void boolean(bool value) { item(value ? 0xc3 : 0xc2); }
    void real(float value) { item(0xca, 4, bits_of<std::uint32_t>(value)); }
    void real(double value) { item(0xcb, 8, bits_of<std::uint64_t>(value)); }
    void list(std::size_t count) { count < 16 ? item(0x90 + count) : sized(0xdb, count, 1); }
    void map(std::size_t count) { count < 16 ? item(0x80 + count) : sized(0xdd, count, 1); }

    void integer(std::uint64_t value) { value < 0x80 ? item(value) : sized(0xcc, value, 0); }

    void integer(std::int64_t value) {
        const auto bits = static_cast<std::uint64_t>(value);
        if (value >= 0) return integer(bits);
        const unsigned power = power_for(~bits << 1, 0);
        value >= -32 ? item(bits) : item(0xd0 + power, 1U << power, bits);
    }

    void text(std::string_view value) {
        value.size() < 32 ? item(0xa0 + value.size()) : sized(0xd9, value.size(), 0);
        raw(value.data(), value.size());
    }

    void bytes(const Bytes& value) {
        sized(0xc4, value.size(), 0);
        raw(value.data(), value.size());
    }

    void wide(std::uint64_t high, std::uint64_t low) {
        item(0xc4, 1, 16);
        number(8, high);
        number(8, low);
    }

    bool body(const Body& body) {
        const Bytes& bytes = body.bytes;
        Reader reader(bytes.data(), bytes.size());
        if (!reader.skip() || !reader.is_at_end()) return fail("a Body is not one MessagePack value");
        const bool is_in_some = bytes[0] == std::byte{0xd4} && bytes[1] == std::byte{some_nil};
        if (is_in_some) somes += static_cast<unsigned>(bytes[2]);
        is_in_some || bytes[0] == std::byte{0xc0} ? write_nil() : raw(bytes.data(), bytes.size());
        return true;
    }

private:
    /// The least power of two from `power` on of the bytes that hold this number.
    static unsigned power_for(std::uint64_t value, unsigned power) {
        while (power < 3 && value >> (8U << power) != 0) ++power;
        return power;
    }

    /// `first` is the tag for a width of one byte, and the width doubles with each tag after it.
    void sized(unsigned first, std::uint64_t value, unsigned least_power) {
        const unsigned power = power_for(value, least_power);
        item(first + power, 1U << power, value);
    }

    void item(std::uint64_t tag, unsigned width = 0, std::uint64_t value = 0) {
        somes = 0;
        out.push_back(static_cast<std::byte>(tag & 0xff));
        number(width, value);
    }

    void number(unsigned width, std::uint64_t value) {
        while (width-- > 0) out.push_back(static_cast<std::byte>(value >> 8 * width & 0xff));
    }

    void raw(const void* data, std::size_t size) {
        somes = 0;
        const auto* first = static_cast<const std::byte*>(data);
        out.insert(out.end(), first, first + size);
    }
};

}  // namespace decant::detail
