// Keeps a copy of a view, by the patches of docs/client-protocol.md.
#pragma once

#include <algorithm>
#include <iterator>

#include "codec.hpp"

namespace decant::detail {

/// Applies one patch in place. Each call returns whether the patch fits. If not, the value may be partly changed.
class Patch {
public:
    explicit Patch(std::string_view bytes) : in_(bytes) {}

    template <class T>
    bool apply_whole(T& value) {
        return apply(value) && in_.is_at_end();
    }

private:
    enum Step { Replace, Members, Remove, TableOfMembers, Elements, Splice, TableOfElements, Keys };

    /// The extension for a column of 32-bit floats.
    static constexpr char floats = 125;

    /// A table's cell that is being set: the rest of its path, and its value.
    struct Cell {
        Reader path;
        std::size_t keys_left = 0;
        Reader* value = nullptr;
    };

    template <class T>
    bool apply(T& value) {
        if (cell_.value) return cell_.keys_left-- == 0 ? read(*cell_.value, value) : enter(value, cell_.path);
        if (!in_.is_at_list()) return read(in_, value);
        std::size_t steps = 0;
        bool fits = ++in_.level < most_levels && in_.list(steps);
        for (; fits && steps > 0; --steps) fits = apply_step(value);
        --in_.level;
        return fits;
    }

    template <class T>
    bool apply_step(T& value) {
        std::size_t length = 0, count = 0;
        unsigned step = 0;
        if (!in_.list(length) || !in_.integer(step)) return false;
        if (step == Replace) return read(in_, value);
        if (step == TableOfMembers || step == TableOfElements) {
            return apply_table(length / 2 - 1, [&](Reader& keys) { return enter(value, keys); });
        }
        if (step != Members && step != Elements) return resize(value, step);
        bool fits = in_.map(count);
        for (; fits && count > 0; --count) fits = enter(value, in_);
        return fits;
    }

    template <class EnterRow>
    bool apply_table(std::size_t columns, EnterRow&& enter_row) {
        std::string_view all_keys, path, packed;
        if (!in_.value(all_keys)) return false;
        for (; columns > 0; --columns) {
            Reader keys(all_keys), unpacked;
            std::size_t rows = 0, values = 0;
            if (!keys.list(rows) || !in_.value(path)) return false;
            const bool is_packed = !in_.is_at_list();
            if (is_packed ? !in_.extension(packed) || packed[0] != floats || packed.size() != 1 + 4 * rows
                          : !in_.list(values) || values != rows) {
                return false;
            }
            std::array<char, 5> item{'\xca'};
            for (std::size_t row = 0; row < rows; ++row) {
                if (is_packed) {
                    packed.copy(&item[1], 4, 1 + 4 * row);
                    unpacked = Reader(item.data(), item.size());
                }
                cell_ = {Reader(path), 0, is_packed ? &unpacked : &in_};
                const bool fits = cell_.path.list(cell_.keys_left) && cell_.keys_left < most_levels && enter_row(keys);
                cell_.value = nullptr;
                if (!fits) return false;
            }
        }
        return true;
    }

    /// Whether what comes next replaces its value whole.
    bool is_at_new_value() const {
        if (cell_.value) return cell_.keys_left == 0;
        Reader ahead = in_;
        std::size_t count = 0;
        unsigned step = 0;
        return !ahead.is_at_list() ||
               (ahead.list(count) && count > 0 && ahead.list(count) && ahead.integer(step) && step == Replace);
    }

    /// Returns `inner(contents)` for the types that add no level to a patch.
    template <class T, class Inner>
    static bool unwrap(T& value, Inner&& inner) {
        if constexpr (is<T, std::optional>) {
            return value && inner(*value);
        } else if constexpr (is<T, Box>) {
            return inner(*value);
        } else if constexpr (Shape<T>::form == Form::Newtype) {
            return inner(value.value);
        } else {
            return false;
        }
    }

    /// Reads a key, and applies what comes next to that part of the value.
    template <class T>
    bool enter(T& value, Reader& keys) {
        [[maybe_unused]] std::string_view name;
        [[maybe_unused]] std::size_t index = 0;
        if constexpr (is<T, std::map>) {
            typename T::key_type key{};
            const auto skipped = keys.skipped_fields;
            if (!read(keys, key)) return false;
            const auto row = value.try_emplace(std::move(key));
            // A new row is set as a changed one is, and its key may differ in just a field that was skipped.
            const bool fits = row.second ? is_at_new_value() : keys.skipped_fields == skipped || !is_at_new_value();
            return fits && apply(row.first->second);
        } else if constexpr (std::is_same_v<T, std::vector<bool>>) {
            bool bit = false;
            return keys.integer(index) && index < value.size() && (bit = value[index], apply(bit)) &&
                   (value[index] = bit, true);
        } else if constexpr ((is<T, std::vector> && !std::is_same_v<T, Bytes>) || is_array<T>) {
            return keys.integer(index) && index < value.size() && apply(value[index]);
        } else if constexpr (has_items<T>) {
            return keys.integer(index) && index < item_count<T>() &&
                   each_item(value, [&](std::size_t at, auto& item) { return at != index || apply(item); });
        } else if constexpr (Shape<T>::form == Form::Struct) {
            const auto known = [&](auto member, std::size_t) { return apply(value.*member); };
            return keys.text(name) &&
                   with_field<T>(name, known, [&] { return (cell_.value ? *cell_.value : in_).skip(); });
        } else if constexpr (Shape<T>::form == Form::Enum && !std::is_enum_v<T>) {
            return keys.text(name) && name == Shape<T>::names[value.index()] && with_held(value, [&](auto& held) {
                       if constexpr (Shape<std::decay_t<decltype(held)>>::form == Form::Constant) {
                           return false;
                       } else {
                           return apply(held);
                       }
                   });
        } else {
            return unwrap(value, [&](auto& contents) { return enter(contents, keys); });
        }
    }

    template <class T>
    bool resize(T& value, unsigned step) {
        if constexpr (is<T, std::map>) {
            std::size_t count = 0;
            bool fits = step == Remove && in_.map(count);
            for (typename T::key_type key{}; fits && count > 0; --count) {
                fits = read(in_, key) && value.erase(key) == 1 && in_.skip();
            }
            return fits;
        } else if constexpr (is<T, std::set>) {
            T removed, inserted;
            if (step != Keys || !read(in_, removed) || !read(in_, inserted)) return false;
            for (const auto& key : removed)
                if (value.erase(key) == 0) return false;
            value.merge(inserted);
            return inserted.empty();
        } else if constexpr (is<T, std::vector> || is_array<T>) {
            return step == Splice && splice(value);
        } else {
            return unwrap(value, [&](auto& contents) { return resize(contents, step); });
        }
    }

    template <class T>
    bool splice(T& value) {
        std::size_t at = 0, removed = 0;
        std::vector<typename T::value_type> items;
        if (!in_.integer(at) || !in_.integer(removed) || !read(in_, items)) return false;
        if (at > value.size() || removed > value.size() - at) return false;
        const auto place = value.begin() + static_cast<std::ptrdiff_t>(at);
        if (items.size() == removed) return std::move(items.begin(), items.end(), place), true;
        if constexpr (is<T, std::vector>) {
            const auto gap = value.erase(place, place + static_cast<std::ptrdiff_t>(removed));
            value.insert(gap, std::make_move_iterator(items.begin()), std::make_move_iterator(items.end()));
        }
        return is<T, std::vector>;
    }

    Reader in_;
    Cell cell_;
};

/// What a mirror has made of a view or a patch.
enum class Followed { Changed, Ignored, NeedsWhole, Unreadable };

/// It has the view twice, so that a listener can compare, and a patch that doesn't fit spoils nothing.
template <class V>
class Mirror {
public:
    /// The last view that these types could read, or null before the first.
    const V* view() const { return has_view_ ? &now_ : nullptr; }

    /// Why the last whole view was unreadable.
    std::string error;

    /// Calls `changed(now, before)`. `before` is the `now` of the last call, and at first a `V{}`.
    template <class Changed>
    Followed follow(bool is_whole, std::string_view body, Changed&& changed) {
        if (!is_whole && state_ != State::Following) {
            // A view that was unreadable may fit now that it has changed.
            return std::exchange(state_, State::Waiting) == State::Unreadable ? Followed::NeedsWhole
                                                                              : Followed::Ignored;
        }
        if (!is_before_current_) before_ = now_;
        Reader in(body);
        if (!(is_whole ? read_whole(in, now_) : Patch(body).apply_whole(now_))) {
            now_ = before_;
            error = std::move(in.error);
            state_ = is_whole ? State::Unreadable : State::Waiting;
            return is_whole ? Followed::Unreadable : Followed::NeedsWhole;
        }
        state_ = State::Following;
        has_view_ = true;
        // It stays false if the listener throws.
        is_before_current_ = false;
        changed(std::as_const(now_), std::as_const(before_));
        if (is_whole || !Patch(body).apply_whole(before_)) before_ = now_;
        is_before_current_ = true;
        return Followed::Changed;
    }

private:
    enum class State { Waiting, Following, Unreadable };

    V now_{}, before_{};
    State state_ = State::Waiting;
    bool has_view_ = false;
    bool is_before_current_ = true;
};

}  // namespace decant::detail
