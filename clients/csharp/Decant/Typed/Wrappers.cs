using System;
using Decant.Bodies;

namespace Decant.Typed
{
    /// <summary>For a type that is sent as the one inside it.</summary>
    internal class Wrapper<T, I> : Codec<T>
    {
        readonly Codec<I> inner;
        readonly Func<I, T> wrap;
        readonly Func<T, I> unwrap;

        public Wrapper(Codec<I> inner, Func<I, T> wrap, Func<T, I> unwrap)
        {
            this.inner = inner;
            this.wrap = wrap;
            this.unwrap = unwrap;
        }

        public override bool Equals(T one, T other) => inner.Equals(unwrap(one), unwrap(other));
        public override int GetHashCode(T value) => inner.GetHashCode(unwrap(value));
        internal override T Read(Reader input) => wrap(input.Read(inner));
        internal override void Write(Packer output, T value, int depth) => inner.WritePart(output, unwrap(value), depth);
        internal override T Merge(T old, T next, Changes changes) => wrap(inner.Merge(unwrap(old), unwrap(next), changes));
        internal override T Enter(T value, Reader keys, Patch patch) => wrap(inner.Enter(Contents(value), keys, patch));
        internal override T Resize(T value, Step step, Patch patch) => wrap(inner.Resize(Contents(value), step, patch));

        I Contents(T value) => value != null ? unwrap(value) : throw Patch.Misfit();
    }

    /// <summary>Null is <c>None</c>.</summary>
    internal sealed class OptionCodec<T, I> : Wrapper<T, I>
    {
        public OptionCodec(Codec<I> inner, Func<I, T> wrap, Func<T, I> unwrap) : base(inner, wrap, unwrap)
        {
        }

        internal override bool TakesNull => true;

        public override bool Equals(T one, T other) => one == null ? other == null : other != null && base.Equals(one, other);
        public override int GetHashCode(T value) => value == null ? 0 : base.GetHashCode(value);
        internal override T Read(Reader input) => input.TakeNil() ? default(T) : base.Read(input);

        internal override void Write(Packer output, T value, int depth)
        {
            if (value == null) output.Nil();
            else base.Write(output.EnterSome(), value, depth);
        }

        internal override T Merge(T old, T next, Changes changes)
        {
            if (old != null && next != null) return base.Merge(old, next, changes);
            if (old != null || next != null) changes.Count++;
            return next;
        }
    }
}
