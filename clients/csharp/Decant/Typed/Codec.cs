using System;
using System.Collections.Generic;
using System.Numerics;
using Decant.Bodies;
using Decant.Typed;

namespace Decant
{
    /// <summary>Reads, writes, compares and patches the values of one Rust type. A generated file has one for each of its types.</summary>
    public abstract class Codec<T> : IEqualityComparer<T>
    {
        internal Codec()
        {
        }

        /// <summary>Writes a value.</summary>
        /// <exception cref="ArgumentException">Rust's type has no such value, as when a field was left null.</exception>
        public Body Encode(T value)
        {
            var output = new Packer();
            WritePart(output, value, 0);
            return new Body(output.ToArray());
        }

        /// <summary>Reads a value, and skips the fields that the type lacks.</summary>
        /// <exception cref="FormatException">The body has another type.</exception>
        public T Decode(Body body)
        {
            var input = new Reader(body.Bytes);
            var value = input.Read(this);
            input.Finish();
            return value;
        }

        /// <summary>Whether the two have the same contents.</summary>
        public abstract bool Equals(T one, T other);

        /// <summary>A hash of the contents.</summary>
        public abstract int GetHashCode(T value);

        internal virtual bool TakesNull => false;

        internal abstract T Read(Reader input);

        /// <summary><paramref name="depth"/> counts the lists and maps around the value.</summary>
        internal abstract void Write(Packer output, T value, int depth);

        internal void WritePart(Packer output, T value, int depth)
        {
            if (value == null && !TakesNull) throw new ArgumentException($"a {typeof(T).Name} was expected, not null");
            Write(output, value, depth);
        }

        /// <summary>Returns a value that equals the next, which is the old one if that can be changed in place.</summary>
        internal virtual T Merge(T old, T next, Changes changes)
        {
            if (Equals(old, next)) return old;
            changes.Count++;
            return next;
        }

        /// <summary>Reads the name, key or index of a part, and has the patch go on in that part.</summary>
        internal virtual T Enter(T value, Reader keys, Patch patch) => throw Patch.Misfit();

        /// <summary>Applies a step that removes or inserts parts.</summary>
        internal virtual T Resize(T value, Step step, Patch patch) => throw Patch.Misfit();
    }

    /// <summary>What a generated file makes its codecs from.</summary>
    public static class Codec
    {
        /// <summary>Rust's <c>u8</c>.</summary>
        public static readonly Codec<byte> U8 = new Scalar<byte>(it => (byte)it.Integer(byte.MinValue, (ulong)byte.MaxValue), (to, it) => to.Integer(it));

        /// <summary>Rust's <c>u16</c>.</summary>
        public static readonly Codec<ushort> U16 = new Scalar<ushort>(it => (ushort)it.Integer(ushort.MinValue, (ulong)ushort.MaxValue), (to, it) => to.Integer(it));

        /// <summary>Rust's <c>u32</c>.</summary>
        public static readonly Codec<uint> U32 = new Scalar<uint>(it => (uint)it.Integer(uint.MinValue, (ulong)uint.MaxValue), (to, it) => to.Integer(it));

        /// <summary>Rust's <c>i8</c>.</summary>
        public static readonly Codec<sbyte> I8 = new Scalar<sbyte>(it => (sbyte)it.Integer(sbyte.MinValue, (ulong)sbyte.MaxValue), (to, it) => to.Integer(it));

        /// <summary>Rust's <c>i16</c>.</summary>
        public static readonly Codec<short> I16 = new Scalar<short>(it => (short)it.Integer(short.MinValue, (ulong)short.MaxValue), (to, it) => to.Integer(it));

        /// <summary>Rust's <c>i32</c>.</summary>
        public static readonly Codec<int> I32 = new Scalar<int>(it => (int)it.Integer(int.MinValue, (ulong)int.MaxValue), (to, it) => to.Integer(it));

        /// <summary>Rust's <c>i64</c>.</summary>
        public static readonly Codec<long> I64 = new Scalar<long>(it => (long)it.Integer(long.MinValue, (ulong)long.MaxValue), (to, it) => to.Integer(it));

        /// <summary>Rust's <c>u64</c>.</summary>
        public static readonly Codec<ulong> U64 = new Scalar<ulong>(it => unchecked((ulong)it.Integer(0, ulong.MaxValue)), (to, it) => to.Unsigned(it));

        /// <summary>Rust's <c>u128</c>.</summary>
        public static readonly Codec<BigInteger> U128 = new Wide(0);

        /// <summary>Rust's <c>i128</c>.</summary>
        public static readonly Codec<BigInteger> I128 = new Wide(-BigInteger.Pow(2, 127));

        /// <summary>Rust's <c>bool</c>.</summary>
        public static readonly Codec<bool> Bool = new Scalar<bool>(it => it.Bool());

        /// <summary>Rust's <c>f32</c>.</summary>
        public static readonly Codec<float> F32 = new Scalar<float>(it => it.Single(), same: (one, other) => HaveSameBits(one, other));

        /// <summary>Rust's <c>f64</c>.</summary>
        public static readonly Codec<double> F64 = new Scalar<double>(it => it.Double(), same: HaveSameBits);

        /// <summary>A text.</summary>
        public static readonly Codec<string> String = new Scalar<string>(it => it.Text());

        /// <summary>Rust's <c>char</c>. The game checks that it has one character.</summary>
        public static readonly Codec<string> Char = String;

        /// <summary>Rust's <c>()</c>.</summary>
        public static readonly Codec<Nothing> Unit =
            new Scalar<Nothing>(it => it.TakeNil() ? new Nothing() : throw Reader.Expected("nil"), (to, it) => to.Nil());

        /// <summary><c>Bytes</c> or a <c>Blob</c>.</summary>
        public static readonly Codec<byte[]> Bytes = new BytesCodec();

        /// <summary>An <c>Opaque</c>.</summary>
        public static readonly Codec<Body> Opaque = new OpaqueCodec();

        /// <summary>An option of a class.</summary>
        public static Codec<T> OrNull<T>(Codec<T> inner) where T : class => new OptionCodec<T, T>(inner, it => it, it => it);

        /// <summary>An option of a value type.</summary>
        public static Codec<T?> Nullable<T>(Codec<T> inner) where T : struct => new OptionCodec<T?, T>(inner, it => it, it => it.Value);

        /// <summary>An option of what may be nil itself.</summary>
        public static Codec<Some<T>> Some<T>(Codec<T> inner) => new OptionCodec<Some<T>, T>(inner, it => new Some<T>(it), it => it.Value);

        /// <summary>An option that is a map's key.</summary>
        public static Codec<Key<T>> Key<T>(Codec<T> inner) => new Wrapper<Key<T>, T>(inner, it => new Key<T>(it), it => it.Value);

        /// <summary>A list.</summary>
        public static Codec<List<T>> List<T>(Codec<T> item) => new ListCodec<T>(item, null);

        /// <summary>A list that always has this length.</summary>
        public static Codec<List<T>> Array<T>(int length, Codec<T> item) => new ListCodec<T>(item, length);

        /// <summary>A set. One that it reads compares its keys by their contents.</summary>
        public static Codec<HashSet<K>> Set<K>(Codec<K> key) => new SetCodec<K>(key);

        /// <summary>A map. One that it reads compares its keys by their contents.</summary>
        public static Codec<Dictionary<K, V>> Map<K, V>(Codec<K> key, Codec<V> value) => new MapCodec<K, V>(key, value);

        /// <summary>A struct. Its fields are asked for at the first use, since a type may contain itself.</summary>
        public static Codec<T> Struct<T>(Func<T> create, Func<Field<T>[]> fields) => new StructCodec<T>(create, fields);

        /// <summary>A tuple, whose fields have no names.</summary>
        public static Codec<T> Tuple<T>(Func<T> create, Func<Field<T>[]> fields) => new TupleCodec<T>(create, fields);

        /// <summary>A class that is sent as its one field.</summary>
        public static Codec<T> Newtype<T>(Func<T> create, Func<Field<T>[]> fields) => new NewtypeCodec<T>(create, fields);

        /// <summary>A field. One that a body may lack has the MessagePack of what it is otherwise.</summary>
        public static Field<T> Field<T, F>(Codec<F> codec, Func<T, F> get, Func<T, F, T> set, string name = null, byte[] otherwise = null) =>
            new Field<T, F>(codec, get, set) { Name = name, Key = Packer.Pack(name), Otherwise = otherwise };

        /// <summary>An enum.</summary>
        public static Codec<T> Enum<T>(Func<Variant<T>[]> variants) => new EnumCodec<T>(variants);

        /// <summary>A value of a C# enum.</summary>
        public static Variant<T> Constant<T>(string name, T value) =>
            new Variant<T>(name, it => EqualityComparer<T>.Default.Equals(it, value)) { Value = value };

        /// <summary>A variant without contents.</summary>
        public static Variant<T> Variant<T, V>(string name, V value) where V : T => new Variant<T>(name, it => it is V) { Value = value };

        /// <summary>A variant with contents.</summary>
        public static Variant<T> Variant<T, V>(string name, Codec<V> contents) where V : T =>
            new Variant<T>(name, it => it is V) { Contents = new Wrapper<T, V>(contents, it => it, it => (V)it) };

        static bool HaveSameBits(double one, double other) => BitConverter.DoubleToInt64Bits(one) == BitConverter.DoubleToInt64Bits(other);
    }
}
