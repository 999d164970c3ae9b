using System;
using Decant.Bodies;

namespace Decant.Typed
{
    /// <summary>A variant is sent as its name, or if it has contents as a map with that one key.</summary>
    internal sealed class EnumCodec<T> : Codec<T>
    {
        readonly Lazy<Variant<T>[]> variants;

        public EnumCodec(Func<Variant<T>[]> variants) => this.variants = new Lazy<Variant<T>[]>(variants);

        public override bool Equals(T one, T other) => Of(one) == Of(other) && (Of(one).Contents?.Equals(one, other) ?? true);
        public override int GetHashCode(T value) => Of(value).GetHashCode() ^ (Of(value).Contents?.GetHashCode(value) ?? 0);

        internal override T Read(Reader input)
        {
            var hasContents = input.IsAtMap;
            if (hasContents && input.MapLength() != 1) throw Reader.Expected("a variant");
            var variant = Find(input, hasContents);
            return hasContents ? variant.Contents.Read(input) : variant.Value;
        }

        internal override void Write(Packer output, T value, int depth)
        {
            var variant = Of(value);
            if (variant.Contents != null) output.StartMap(1);
            output.Encoded(variant.Key);
            variant.Contents?.Write(output, value, Packer.Deeper(depth));
        }

        internal override T Merge(T old, T next, Changes changes)
        {
            var contents = Of(old).Matches(next) ? Of(old).Contents : null;
            return contents != null ? contents.Merge(old, next, changes) : base.Merge(old, next, changes);
        }

        internal override T Enter(T value, Reader keys, Patch patch)
        {
            var variant = Find(keys, hasContents: true);
            return variant.Matches(value) ? patch.Apply(variant.Contents, value) : throw Patch.Misfit();
        }

        Variant<T> Find(Reader input, bool hasContents)
        {
            foreach (var variant in variants.Value)
                if (hasContents == (variant.Contents != null) && input.Take(variant.Key)) return variant;
            throw new FormatException($"the game has sent a variant that {typeof(T).Name} lacks");
        }

        Variant<T> Of(T value)
        {
            foreach (var variant in variants.Value)
                if (variant.Matches(value)) return variant;
            throw new ArgumentException($"{value} is not one of the values of {typeof(T).Name}");
        }
    }
}
