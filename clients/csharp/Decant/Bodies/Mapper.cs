using System;
using System.Collections;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.Globalization;
using System.Linq;
using System.Runtime.Serialization;

namespace Decant.Bodies
{
    /// <summary>Turns what the <see cref="Unpacker"/> read into a type of the game's.</summary>
    internal static class Mapper
    {
        public static object Map(object value, Type type)
        {
            if (type == typeof(Body)) return Body.From(value);
            var inner = Nullable.GetUnderlyingType(type);
            if (value == null) return inner != null || !type.IsValueType ? (object)null : throw Misfit(null, type);
            type = inner ?? type;
            if (type.IsGenericType && type.GetGenericTypeDefinition() == typeof(Some<>)) return ToSome(value, type);
            if (value is byte[] bytes) return FromBytes(bytes, type);
            if (type.IsInstanceOfType(value)) return value;
            if (value is ISome) throw new FormatException($"{value} would be the same as None in a {type}; read it as a Some<T>");
            if (value is string text) return FromText(text, type);
            Unpacker.RequireStack();
            if (value is object[] items) return FromItems(items, type);
            if (value is Dictionary<object, object> map) return FromMap(map, type);
            return FromNumber(value, type);
        }

        /// <summary>The same for an answer. Rust's <c>Ok</c> is looked through, unless the type has room for it.</summary>
        public static object MapAnswer(object value, Type type)
        {
            var map = value as Dictionary<object, object>;
            if (map == null || map.Count != 1 || !map.TryGetValue("Ok", out var inside)) return Map(value, type);
            // If what is inside can be no dictionary, the answer is one whose only key happens to be this.
            var takesOk = IsDictionary(type)
                ? inside != null && !(inside is IDictionary)
                : type == typeof(object) || type == typeof(Body) || Member.Of(type).Any(member => member.Name == "Ok");
            return Map(takesOk ? value : inside, type);
        }

        static bool IsDictionary(Type type) =>
            typeof(IEnumerable).IsAssignableFrom(type) && type.GetGenericArguments().Length == 2;

        static bool IsStack(Type type) =>
            type.IsGenericType && new[] { typeof(Stack<>), typeof(ConcurrentStack<>) }.Contains(type.GetGenericTypeDefinition());

        static object ToSome(object value, Type type) =>
            type.GetConstructors()[0].Invoke(new[] { Map(value is ISome some ? some.Value : value, ElementOf(type)) });

        static object FromBytes(byte[] bytes, Type type)
        {
            // To the runtime, an array of bytes is one of sbyte or of a small enum too.
            var element = ElementOf(type);
            if (type.IsInstanceOfType(bytes) && (element == null || element == typeof(byte))) return bytes;
            var advice = bytes.Length == 16 ? "; if they are a u128 or an i128, have the actor send a text" : "";
            throw new FormatException($"{bytes.Length} bytes can't be read as a {type}, only as a byte[]{advice}");
        }

        static Type ElementOf(Type type) => type.IsArray ? type.GetElementType() : type.GetGenericArguments().FirstOrDefault();

        static object FromText(string text, Type type)
        {
            if (type == typeof(Guid)) return new Guid(text);
            if (type == typeof(char)) return char.Parse(text);
            var variant = type.IsEnum ? Member.Of(type).FirstOrDefault(it => it.Name == text) : null;
            return variant?.Get(null) ?? throw new FormatException($"\"{text}\" can't be read as a {type}");
        }

        static object FromNumber(object value, Type type)
        {
            var takesFractions = type == typeof(float) || type == typeof(double);
            var isNumber = value is long || value is ulong || (value is double && takesFractions);
            if (!isNumber || !type.IsPrimitive || type == typeof(bool) || type == typeof(char))
                throw Misfit(value, type);
            try
            {
                var number = Convert.ChangeType(value, type, CultureInfo.InvariantCulture);
                return !takesFractions || IsKept(value, Convert.ToDouble(number)) ? number : throw new OverflowException();
            }
            catch (OverflowException)
            {
                var advice = value is double ? "; read it as a double, or have the actor send an f32" : "";
                throw new FormatException($"{value} doesn't fit into a {type}{advice}");
            }
        }

        /// <summary>Whether a float or a double has the very number.</summary>
        static bool IsKept(object value, double read)
        {
            if (value is double real) return real.Equals(read);
            return value is long integer ? checked((long)read) == integer : checked((ulong)read) == (ulong)value;
        }

        static object FromItems(object[] items, Type type)
        {
            var element = ElementOf(type);
            if (element == null || !typeof(IEnumerable).IsAssignableFrom(type)) throw Misfit(items, type);
            var array = Array.CreateInstance(element, items.Length);
            for (var index = 0; index < items.Length; index++) array.SetValue(Map(items[index], element), index);
            if (type.IsInstanceOfType(array)) return array;
            // A stack lists its top first, and puts the last of an array on top.
            if (IsStack(type)) Array.Reverse(array);
            // Lists, sets and queues can all be made from an array.
            var constructor = type.GetConstructor(new[] { array.GetType() }) ?? throw Misfit(items, type);
            var result = (IEnumerable)constructor.Invoke(new object[] { array });
            var count = (result as ICollection)?.Count ?? result.Cast<object>().Count();
            if (count >= items.Length) return result;
            throw new FormatException($"a {type} keeps only {count} of {items.Length} elements; read them as a list, or as a type that has all their parts");
        }

        static object FromMap(Dictionary<object, object> map, Type type)
        {
            var arguments = type.GetGenericArguments();
            if (IsDictionary(type))
            {
                var concrete = type.IsInterface ? typeof(Dictionary<,>).MakeGenericType(arguments) : type;
                var result = Create(concrete) as IDictionary ?? throw Misfit(map, type);
                foreach (var entry in map) result[Map(entry.Key, arguments[0])] = Map(entry.Value, arguments[1]);
                if (result.Count == map.Count) return result;
                throw new FormatException($"keys that differ are the same as a {arguments[0]}; read them as a type that has all their parts");
            }
            if (type.IsPrimitive || type.IsEnum || type.IsAbstract || typeof(IEnumerable).IsAssignableFrom(type))
                throw Misfit(map, type);
            return Member.AreAllPrivateIn(type) ? throw Misfit(map, type) : ToRecord(map, type);
        }

        /// <summary>A member that kept its default without a word would pass for something that the actor said.</summary>
        static object ToRecord(Dictionary<object, object> map, Type type)
        {
            var record = Create(type);
            var present = Member.Of(type).Where(member => map.ContainsKey(member.Name)).ToList();
            if (present.Count == 0 && map.Count > 0)
                throw new FormatException($"{type} has no member for any of: {string.Join(", ", map.Keys)}");
            foreach (var member in present) member.Set(record, MapMember(map[member.Name], member));
            var missing = Member.Of(type).Except(present).FirstOrDefault(member => !member.IsOptional);
            if (missing == null) return record;
            throw new FormatException($"{missing.Name} is missing; if it may be, mark it in {type} as [MayBeAbsent]");
        }

        static object MapMember(object value, Member member)
        {
            try
            {
                return Map(value, member.Type);
            }
            catch (FormatException error)
            {
                throw new FormatException($"{member.Name}: {error.Message}");
            }
        }

        /// <summary>A struct or a positional record has no constructor without arguments.</summary>
        static object Create(Type type) =>
            type.GetConstructor(Type.EmptyTypes)?.Invoke(null) ?? FormatterServices.GetUninitializedObject(type);

        static FormatException Misfit(object value, Type type)
        {
            var found = value is IDictionary ? "a map" : value is Array ? "an array" : value?.ToString() ?? "nil";
            return new FormatException($"{found} can't be read as a {type}");
        }
    }
}
