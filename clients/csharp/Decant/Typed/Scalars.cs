using System;
using System.Collections.Generic;
using System.Linq;
using System.Numerics;
using Decant.Bodies;

namespace Decant.Typed
{
    internal sealed class Scalar<T> : Codec<T>
    {
        readonly Func<Reader, T> read;
        readonly Action<Packer, T> write;
        readonly Func<T, T, bool> same;

        public Scalar(Func<Reader, T> read, Action<Packer, T> write = null, Func<T, T, bool> same = null)
        {
            this.read = read;
            this.write = write ?? ((output, value) => output.Value(value, 0));
            this.same = same ?? EqualityComparer<T>.Default.Equals;
        }

        public override bool Equals(T one, T other) => same(one, other);
        public override int GetHashCode(T value) => value.GetHashCode();
        internal override T Read(Reader input) => read(input);
        internal override void Write(Packer output, T value, int depth) => write(output, value);
    }

    internal sealed class OpaqueCodec : Codec<Body>
    {
        public override bool Equals(Body one, Body other) => one.Bytes.SequenceEqual(other.Bytes);
        public override int GetHashCode(Body value) => 0;
        internal override Body Read(Reader input) => new Body(input.Value());
        internal override void Write(Packer output, Body value, int depth) => output.Encoded(Packer.Fitting(value, depth));
    }

    /// <summary>An integer of 128 bits, which is sent as its bytes, the highest first.</summary>
    internal sealed class Wide : Codec<BigInteger>
    {
        static readonly BigInteger Range = BigInteger.Pow(2, 128);
        readonly BigInteger least;

        public Wide(BigInteger least) => this.least = least;

        public override bool Equals(BigInteger one, BigInteger other) => one == other;
        public override int GetHashCode(BigInteger value) => value.GetHashCode();

        internal override BigInteger Read(Reader input)
        {
            var bytes = input.Binary();
            if (bytes.Length != 16) throw Reader.Expected("an integer of 128 bits");
            Array.Reverse(bytes);
            var value = new BigInteger(bytes);
            return value < least ? value + Range : value;
        }

        internal override void Write(Packer output, BigInteger value, int depth)
        {
            if (value < least || value >= least + Range) throw new ArgumentException($"{value} doesn't fit its 128 bits");
            output.Value((value + 2 * Range).ToByteArray().Take(16).Reverse().ToArray(), depth);
        }
    }

    internal sealed class BytesCodec : Codec<byte[]>
    {
        public override bool Equals(byte[] one, byte[] other) => one.SequenceEqual(other);
        public override int GetHashCode(byte[] value) => value.Aggregate(0, (hash, next) => unchecked(31 * hash + next));
        internal override byte[] Read(Reader input) => input.Binary();
        internal override void Write(Packer output, byte[] value, int depth) => output.Value(value, depth);

        internal override byte[] Resize(byte[] value, Step step, Patch patch)
        {
            var at = patch.BeginSplice(step, value.Length, out var removed);
            byte[] inserted = patch.Input.Binary(), spliced = value;
            // A patch has a splice for each run that has changed, and only its last changes the length.
            if (inserted.Length != removed)
            {
                Array.Resize(ref spliced, value.Length - removed + inserted.Length);
                Array.Copy(value, at + removed, spliced, at + inserted.Length, value.Length - at - removed);
            }
            inserted.CopyTo(spliced, at);
            return patch.Changes.Since(patch.Changes.Count++, spliced);
        }
    }
}
