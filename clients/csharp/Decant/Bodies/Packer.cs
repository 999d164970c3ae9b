using System;
using System.Collections;
using System.IO;
using System.Linq;
using System.Text;

namespace Decant.Bodies
{
    /// <summary>Writes a value as MessagePack.</summary>
    internal sealed class Packer
    {
        /// <summary>The deepest nesting that a node reads.</summary>
        public const int MaxDepth = 64;

        readonly MemoryStream output = new MemoryStream();
        /// <summary>So many <c>Some</c> were entered when the output had that length.</summary>
        long somes, somesAt;

        long OpenSomes => somesAt == output.Length ? somes : 0;

        public byte[] ToArray() => output.ToArray();

        /// <summary>Notes that the next value is inside one more <c>Some</c>, which shows only if it is nil.</summary>
        public Packer EnterSome()
        {
            somes = Deeper((int)OpenSomes);
            somesAt = output.Length;
            return this;
        }

        public void Nil()
        {
            if (OpenSomes == 0) Tagged(0xc0, 0, 0);
            else Tagged(0xd4, (ulong)((Unpacker.SomeNil << 8) + OpenSomes), 2);
        }

        /// <summary>Writes a value that is MessagePack already.</summary>
        public void Encoded(byte[] value)
        {
            var isInSome = value.Length == 3 && value[0] == 0xd4 && value[1] == Unpacker.SomeNil;
            for (var count = 0; isInSome && count < value[2]; count++) EnterSome();
            if (isInSome || (value.Length == 1 && value[0] == 0xc0)) Nil();
            else Raw(value);
        }

        public static byte[] Pack(object value)
        {
            var packer = new Packer();
            packer.Value(value, 0);
            return packer.output.ToArray();
        }

        /// <summary>UTF-8 has no form for half of a surrogate pair, and .NET would write U+FFFD for it.</summary>
        public static bool HasHalfPair(string text)
        {
            for (var at = 0; at < text.Length; at++)
                if (char.IsSurrogate(text[at]) && !char.IsSurrogatePair(text, at++)) return true;
            return false;
        }

        public void Value(object value, int depth)
        {
            if (value == null) Tagged(0xc0, 0, 0);
            else if (value is bool flag) Tagged(flag ? 0xc3 : 0xc2, 0, 0);
            else if (value is string || value is char || value is Guid) Text(value.ToString());
            else if (value is Enum) Text(VariantName(value));
            else if (value is float single) Tagged(0xca, BitConverter.ToUInt32(BitConverter.GetBytes(single), 0), 4);
            else if (value is double real) Tagged(0xcb, (ulong)BitConverter.DoubleToInt64Bits(real), 8);
            else if (value is ulong large) Unsigned(large);
            else if (value.GetType().IsPrimitive) Integer(Convert.ToInt64(value));
            else if (value is Body body) Raw(Fitting(body, depth));
            else if (value is ISome some) Inside(some, 1, depth);
            // To `is`, an array of sbyte or of a small enum is one of bytes too.
            else if (value.GetType() == typeof(byte[])) Binary((byte[])value);
            else if (value is Array array && array.Rank > 1)
                throw new ArgumentException($"a {value.GetType()} would arrive as one flat list; send an array of arrays");
            else if (value is IEnumerable && HasMembersBesideItems(value.GetType()))
                throw new ArgumentException($"a {value.GetType()} has both items and members; send a type that has only one sort");
            else if (value is IDictionary map) Map(map, Deeper(depth));
            else if (value is IEnumerable items) List(items.Cast<object>().ToArray(), Deeper(depth));
            else Record(value, Deeper(depth));
        }

        /// <summary>Only a null needs to say how many <c>Some</c> are around it.</summary>
        void Inside(ISome some, int count, int depth)
        {
            if (some.Value is ISome inner) Inside(inner, Deeper(count), depth);
            else if (some.Value == null) Tagged(0xd4, (ulong)(Unpacker.SomeNil << 8 | count), 2);
            else Value(some.Value, depth);
        }

        /// <summary>A list or a map is a level even if it is empty.</summary>
        public static int Deeper(int depth) =>
            depth < MaxDepth ? depth + 1 : throw new ArgumentException($"a body may nest {MaxDepth} levels deep at most");

        /// <summary>The bytes of a body that goes so deep into another, if it has levels enough left there.</summary>
        public static byte[] Fitting(Body body, int depth)
        {
            Measure(new Typed.Reader(body.Bytes), depth);
            return body.Bytes;
        }

        static void Measure(Typed.Reader input, int depth)
        {
            if (!input.IsAtList && !input.IsAtMap)
            {
                input.PassOver();
                return;
            }
            depth = Deeper(depth);
            for (var left = input.IsAtList ? input.ListLength() : 2L * input.MapLength(); left > 0; left--) Measure(input, depth);
        }

        /// <summary>As a list it would lose them, and an actor would fill its own struct from the items by position.</summary>
        static bool HasMembersBesideItems(Type type) =>
            !type.IsArray && Member.Of(type).Any(it => !it.IsOfAnyCollection);

        static string VariantName(object value) =>
            Member.Of(value.GetType()).FirstOrDefault(variant => value.Equals(variant.Get(null)))?.Name
            ?? throw new ArgumentException($"{value} is not one of the values of {value.GetType()}");

        public void Integer(long value)
        {
            if (value >= 0) Unsigned((ulong)value);
            else if (value >= -32) Tagged((int)value, 0, 0);
            else if (value >= sbyte.MinValue) Tagged(0xd0, (ulong)value, 1);
            else if (value >= short.MinValue) Tagged(0xd1, (ulong)value, 2);
            else if (value >= int.MinValue) Tagged(0xd2, (ulong)value, 4);
            else Tagged(0xd3, (ulong)value, 8);
        }

        public void Unsigned(ulong value)
        {
            if (value < 0x80) Tagged((int)value, 0, 0);
            else if (value <= byte.MaxValue) Tagged(0xcc, value, 1);
            else if (value <= uint.MaxValue) TwoOrFourBytes(0xcd, value);
            else Tagged(0xcf, value, 8);
        }

        void Text(string text)
        {
            if (HasHalfPair(text))
                throw new ArgumentException("a text has half of a surrogate pair, as when it was cut inside an emoji");
            var bytes = Encoding.UTF8.GetBytes(text);
            if (bytes.Length < 32) Tagged(0xa0 | bytes.Length, 0, 0);
            else if (bytes.Length <= byte.MaxValue) Tagged(0xd9, (ulong)bytes.Length, 1);
            else TwoOrFourBytes(0xda, (ulong)bytes.Length);
            Raw(bytes);
        }

        void Binary(byte[] bytes)
        {
            if (bytes.Length <= byte.MaxValue) Tagged(0xc4, (ulong)bytes.Length, 1);
            else TwoOrFourBytes(0xc5, (ulong)bytes.Length);
            Raw(bytes);
        }

        public void StartList(int count)
        {
            if (count < 16) Tagged(0x90 | count, 0, 0);
            else TwoOrFourBytes(0xdc, (ulong)count);
        }

        void List(object[] items, int depth)
        {
            StartList(items.Length);
            foreach (var item in items) Value(item, depth);
        }

        void Map(IDictionary map, int depth)
        {
            StartMap(map.Count);
            foreach (DictionaryEntry entry in map)
            {
                Value(entry.Key, depth);
                Value(entry.Value, depth);
            }
        }

        void Record(object value, int depth)
        {
            var type = value.GetType();
            // The names of its parts are gone at run time, so it would arrive with the keys item1 and item2.
            if (type.Namespace == "System" && type.Name.StartsWith("ValueTuple`", StringComparison.Ordinal))
                throw new ArgumentException("a body can't hold a tuple; send new { x, y } for a struct, or an array for a Rust tuple");
            // Such a type, like DateTime or decimal, keeps its value private, so it would arrive empty.
            if (type.Namespace == "System" && !type.IsGenericType && type != typeof(object))
                throw new ArgumentException($"a body can't hold a {type}; send a number or a text for it");
            if (Member.AreAllPrivateIn(type))
                throw new ArgumentException($"a {type} would arrive empty; send a type with public fields for it");
            var members = Member.Of(type);
            StartMap(members.Length);
            foreach (var member in members)
            {
                Text(member.Name);
                Value(member.Get(value), depth);
            }
        }

        public void StartMap(int count)
        {
            if (count < 16) Tagged(0x80 | count, 0, 0);
            else TwoOrFourBytes(0xde, (ulong)count);
        }

        /// <summary>The tag of the form with four bytes always follows that of the form with two.</summary>
        void TwoOrFourBytes(int tag, ulong value)
        {
            if (value <= ushort.MaxValue) Tagged(tag, value, 2);
            else Tagged(tag + 1, value, 4);
        }

        /// <summary>Writes a tag, and then the lowest bytes of a value, the highest of them first.</summary>
        void Tagged(int tag, ulong value, int bytes)
        {
            output.WriteByte((byte)tag);
            while (bytes-- > 0) output.WriteByte((byte)(value >> (8 * bytes)));
        }

        void Raw(byte[] bytes) => output.Write(bytes, 0, bytes.Length);
    }
}
