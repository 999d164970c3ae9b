// Reads and writes whole values.
#pragma once

#include "msgpack.hpp"

namespace decant::detail {

template <class T, template <class...> class Template>
inline constexpr bool is = false;
template <template <class...> class Template, class... Parts>
inline constexpr bool is<Template<Parts...>, Template> = true;

template <class T>
inline constexpr bool is_array = false;
template <class T, std::size_t N>
inline constexpr bool is_array<std::array<T, N>> = true;

/// Calls `visit(index, item)` for each item of a tuple, an array or a generated tuple, while that returns true.
template <class T, class Visit>
bool each_item(T& value, Visit&& visit) {
    using Plain = std::remove_const_t<T>;
    std::size_t index = 0;
    if constexpr (is<Plain, std::tuple>) {
        return std::apply([&](auto&... items) { return (visit(index++, items) && ...); }, value);
    } else if constexpr (is_array<Plain>) {
        for (auto& item : value)
            if (!visit(index++, item)) return false;
        return true;
    } else {
        return Shape<Plain>::fields([&](auto member, Literal, Literal) { return visit(index++, value.*member); });
    }
}

template <class T>
inline constexpr bool has_items = is<T, std::tuple> || is_array<T> || Shape<T>::form == Form::Tuple;

template <class T>
constexpr std::size_t item_count() {
    if constexpr (is_record<T>) {
        return Shape<T>::size;
    } else {
        return std::tuple_size_v<T>;
    }
}

/// Returns `visit(member, index)` for the struct's field of this name, or else `unknown()`.
template <class T, class Visit, class Unknown>
bool with_field(std::string_view wanted, Visit&& visit, Unknown&& unknown) {
    bool is_done = false;
    std::size_t index = 0;
    const bool is_unknown = Shape<T>::fields([&](auto member, Literal name, Literal) {
        if (wanted != name) return ++index, true;
        is_done = visit(member, index);
        return false;
    });
    return is_unknown ? unknown() : is_done;
}

/// A generated enum with contents derives from its variant. These call `visit` with what it holds.
template <std::size_t I = 0, class Visit, class... Parts>
bool with_held(std::variant<Parts...>& value, Visit&& visit) {
    if (auto* held = std::get_if<I>(&value)) return visit(*held);
    if constexpr (I + 1 < sizeof...(Parts)) return with_held<I + 1>(value, visit);
    return false;
}

template <class Visit, class... Parts>
bool with_held(const std::variant<Parts...>& value, Visit&& visit) {
    return with_held(const_cast<std::variant<Parts...>&>(value), [&](const auto& held) { return visit(held); });
}

template <std::size_t I = 0, class... Parts>
void hold(std::variant<Parts...>& value, std::size_t index) {
    if (index == I) value.template emplace<I>();
    if constexpr (I + 1 < sizeof...(Parts)) hold<I + 1>(value, index);
}

/// Replaces `value`. After a failure it may be partly changed.
template <class T>
bool read(Reader& in, T& value);

template <class T>
bool read_struct(Reader& in, T& value) {
    std::array<bool, Shape<T>::size> is_read{};
    std::size_t count = 0;
    if (!in.map(count)) return false;
    for (std::string_view name; count > 0; --count) {
        const auto known = [&](auto member, std::size_t index) {
            is_read[index] = true;
            return read(in, value.*member) || in.fail(std::string(name) + ": " + in.error);
        };
        if (!in.text(name) || !with_field<T>(name, known, [&] { return ++in.skipped_fields, in.skip(); })) return false;
    }
    std::size_t index = 0;
    return Shape<T>::fields([&](auto member, Literal name, Literal otherwise) {
        if (is_read[index++]) return true;
        Reader unused(otherwise);
        return read(unused, value.*member) || in.fail("the field " + std::string(name) + " was expected");
    });
}

template <class T>
bool read_enum(Reader& in, T& value) {
    const bool has_contents = in.is_at_map();
    std::size_t count = 1, index = 0;
    std::string_view name;
    if ((has_contents && !in.map(count)) || count != 1 || !in.text(name)) return in.expected("a variant");
    const auto& names = Shape<T>::names;
    while (index < names.size() && names[index] != name) ++index;
    if (index == names.size()) return in.fail("these types lack the variant " + std::string(name));
    if constexpr (std::is_enum_v<T>) {
        value = static_cast<T>(index);
        return !has_contents || in.expected("a variant without contents");
    } else {
        hold(value, index);
        return with_held(value, [&](auto& held) {
            if constexpr (Shape<std::decay_t<decltype(held)>>::form == Form::Constant) {
                return !has_contents || in.expected("a variant without contents");
            } else {
                return has_contents ? read(in, held) : in.expected("a variant with contents");
            }
        });
    }
}

template <class T>
bool read_collection(Reader& in, T& value) {
    std::size_t count = 0;
    if (!(is<T, std::map> ? in.map(count) : in.list(count))) return false;
    value.clear();
    if constexpr (is<T, std::vector>) value.reserve(count);
    for (std::size_t left = count; left > 0; --left) {
        if constexpr (is<T, std::map>) {
            typename T::key_type key{};
            if (!read(in, key) || !read(in, value.try_emplace(value.end(), std::move(key))->second)) return false;
        } else {
            typename T::value_type item{};
            if (!read(in, item)) return false;
            value.insert(value.end(), std::move(item));
        }
    }
    return value.size() == count || in.fail("two keys would become one");
}

template <class T>
bool read_items(Reader& in, T& value) {
    // A later release may give fields to a struct that has none.
    if (item_count<T>() == 0 && is_record<T> && in.is_at_map()) return ++in.skipped_fields, in.skip();
    std::size_t count = 0;
    if (!in.list(count)) return false;
    if (count != item_count<T>()) return in.expected("a tuple of another length");
    return each_item(value, [&](std::size_t, auto& item) { return read(in, item); });
}

template <class T>
bool read_nested(Reader& in, T& value) {
    if constexpr (is<T, std::optional>) {
        return in.take_nil() ? (value.reset(), true) : read(in, value.emplace());
    } else if constexpr (is<T, Box>) {
        return read(in, *value);
    } else if constexpr (is<T, std::vector> || is<T, std::set> || is<T, std::map>) {
        return read_collection(in, value);
    } else if constexpr (has_items<T>) {
        return read_items(in, value);
    } else if constexpr (Shape<T>::form == Form::Struct) {
        return read_struct(in, value);
    } else if constexpr (Shape<T>::form == Form::Enum) {
        return read_enum(in, value);
    } else {
        static_assert(Shape<T>::form == Form::Newtype, "a body's type is a standard one, or one of --write-types");
        return read(in, value.value);
    }
}

template <class T>
bool read(Reader& in, T& value) {
    [[maybe_unused]] std::string_view bytes;
    if constexpr (std::is_same_v<T, bool>) {
        return in.boolean(value);
    } else if constexpr (std::is_integral_v<T>) {
        return in.integer(value);
    } else if constexpr (std::is_floating_point_v<T>) {
        return in.real(value);
    } else if constexpr (std::is_same_v<T, Unit>) {
        return in.take_nil() || in.expected("a nil");
    } else if constexpr (std::is_same_v<T, Body>) {
        return in.body(value);
    } else if constexpr (std::is_same_v<T, std::string>) {
        return in.text(bytes) && (value = bytes, true);
    } else if constexpr (std::is_same_v<T, Bytes>) {
        if (!in.bytes(bytes)) return false;
        const auto* first = reinterpret_cast<const std::byte*>(bytes.data());
        value.assign(first, first + bytes.size());
        return true;
    } else if constexpr (is<T, Wide>) {
        if (!in.bytes(bytes) || bytes.size() != 16) return in.expected("an integer of 128 bits");
        std::array<std::uint64_t, 2> halves{};
        for (std::size_t at = 0; at < 16; ++at)
            halves[at / 8] = halves[at / 8] << 8 | static_cast<std::uint8_t>(bytes[at]);
        value = {static_cast<decltype(value.high)>(halves[0]), halves[1]};
        return true;
    } else {
        const bool is_read = ++in.level < most_levels ? read_nested(in, value) : in.fail("it nests too deeply");
        --in.level;
        return is_read;
    }
}

template <class T>
bool write(Writer& out, const T& value);

template <class T>
bool write_enum(Writer& out, const T& value) {
    const auto& names = Shape<T>::names;
    if constexpr (std::is_enum_v<T>) {
        const auto index = static_cast<std::size_t>(value);
        return index < names.size() ? (out.text(names[index]), true) : out.fail("the enum has no such value");
    } else {
        return with_held(value, [&](const auto& held) {
            if constexpr (Shape<std::decay_t<decltype(held)>>::form == Form::Constant) {
                return out.text(names[value.index()]), true;
            } else {
                return out.map(1), out.text(names[value.index()]), write(out, held);
            }
        });
    }
}

template <class T>
bool write_nested(Writer& out, const T& value) {
    if constexpr (is<T, std::optional>) {
        return value ? (++out.somes, write(out, *value)) : (out.write_nil(), true);
    } else if constexpr (is<T, Box>) {
        return write(out, *value);
    } else if constexpr (is<T, std::map>) {
        out.map(value.size());
        for (const auto& row : value)
            if (!write(out, row.first) || !write(out, row.second)) return false;
        return true;
    } else if constexpr (is<T, std::vector> || is<T, std::set>) {
        out.list(value.size());
        for (const auto& item : value)
            if (!write<typename T::value_type>(out, item)) return false;
        return true;
    } else if constexpr (has_items<T>) {
        out.list(item_count<T>());
        return each_item(value, [&](std::size_t, const auto& item) { return write(out, item); });
    } else if constexpr (Shape<T>::form == Form::Struct) {
        out.map(Shape<T>::size);
        return Shape<T>::fields([&](auto member, Literal name, Literal) {
            out.text(name);
            return write(out, value.*member) || out.fail(std::string(name) + ": " + out.error);
        });
    } else if constexpr (Shape<T>::form == Form::Enum) {
        return write_enum(out, value);
    } else {
        static_assert(Shape<T>::form == Form::Newtype, "a body's type is a standard one, or one of --write-types");
        return write(out, value.value);
    }
}

template <class T>
bool write(Writer& out, const T& value) {
    if constexpr (std::is_same_v<T, bool>) {
        return out.boolean(value), true;
    } else if constexpr (std::is_integral_v<T>) {
        return out.integer(std::conditional_t<std::is_signed_v<T>, std::int64_t, std::uint64_t>{value}), true;
    } else if constexpr (std::is_floating_point_v<T>) {
        return out.real(value), true;
    } else if constexpr (std::is_same_v<T, Unit>) {
        return out.write_nil(), true;
    } else if constexpr (std::is_same_v<T, Body>) {
        return out.body(value);
    } else if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view>) {
        return out.text(value), true;
    } else if constexpr (std::is_same_v<T, Bytes>) {
        return out.bytes(value), true;
    } else if constexpr (is<T, Wide>) {
        return out.wide(static_cast<std::uint64_t>(value.high), value.low), true;
    } else {
        const bool is_written = ++out.level < most_levels ? write_nested(out, value) : out.fail("it nests too deeply");
        --out.level;
        return is_written;
    }
}

/// Reads a body that is one value.
template <class T>
bool read_whole(Reader& in, T& value) {
    return read(in, value) && (in.is_at_end() || in.fail("bytes follow the value"));
}

}  // namespace decant::detail
