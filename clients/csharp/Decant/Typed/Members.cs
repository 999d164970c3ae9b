using System;
using Decant.Bodies;
using Decant.Typed;

namespace Decant
{
    /// <summary>One field of a <typeparamref name="T"/>. That may be a value type, so a change returns it.</summary>
    public abstract class Field<T>
    {
        internal string Name;
        /// <summary>The MessagePack of its name, and of its value in a body that lacks it.</summary>
        internal byte[] Key, Otherwise;

        internal abstract bool Same(T one, T other);
        internal abstract int Hash(T owner);
        internal abstract T Read(T owner, Reader input);
        internal abstract void Write(Packer output, T owner, int depth);
        internal abstract T Merge(T old, T next, Changes changes);
        internal abstract T Apply(T owner, Patch patch);
        internal abstract T Enter(T owner, Reader keys, Patch patch);
        internal abstract T Resize(T owner, Step step, Patch patch);
    }

    internal sealed class Field<T, F> : Field<T>
    {
        readonly Codec<F> codec;
        readonly Func<T, F> get;
        readonly Func<T, F, T> set;

        public Field(Codec<F> codec, Func<T, F> get, Func<T, F, T> set)
        {
            this.codec = codec;
            this.get = get;
            this.set = set;
        }

        internal override bool Same(T one, T other) => codec.Equals(get(one), get(other));
        internal override int Hash(T owner) => codec.GetHashCode(get(owner));
        internal override T Read(T owner, Reader input) => set(owner, input.Read(codec));
        internal override void Write(Packer output, T owner, int depth) => codec.WritePart(output, get(owner), depth);

        internal override T Merge(T old, T next, Changes changes) =>
            changes.Since(changes.Count, set(old, codec.Merge(get(old), get(next), changes)));

        internal override T Apply(T owner, Patch patch) =>
            patch.Changes.Since(patch.Changes.Count, set(owner, patch.Apply(codec, get(owner))));

        internal override T Enter(T owner, Reader keys, Patch patch) =>
            patch.Changes.Since(patch.Changes.Count, set(owner, codec.Enter(get(owner), keys, patch)));

        internal override T Resize(T owner, Step step, Patch patch) =>
            patch.Changes.Since(patch.Changes.Count, set(owner, codec.Resize(get(owner), step, patch)));
    }

    /// <summary>One variant of a <typeparamref name="T"/>.</summary>
    public sealed class Variant<T>
    {
        internal readonly byte[] Key;
        internal readonly Func<T, bool> Matches;
        /// <summary>It has either contents, or only this one value.</summary>
        internal Codec<T> Contents;
        internal T Value;

        internal Variant(string name, Func<T, bool> matches)
        {
            Key = Packer.Pack(name);
            Matches = matches;
        }
    }
}
