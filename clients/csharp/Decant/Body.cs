using System;
using System.Linq;
using Decant.Bodies;

namespace Decant
{
    /// <summary>The contents of a message, an answer or a push: one MessagePack value.</summary>
    public sealed class Body
    {
        static readonly byte[] ErrKey = { 0x81, 0xa3, (byte)'E', (byte)'r', (byte)'r' };

        /// <summary>Wraps bytes that another MessagePack library wrote. They must not change afterwards.</summary>
        public Body(byte[] bytes) => Bytes = bytes ?? throw new ArgumentNullException(nameof(bytes));

        /// <summary>The encoded value.</summary>
        public byte[] Bytes { get; }

        /// <summary>
        /// Encodes a number, a text, an enum, a list, a dictionary, or an object with its public fields and
        /// settable properties. A member called <c>PlayerName</c> is sent as <c>player_name</c>, as Rust spells it.
        /// </summary>
        /// <exception cref="ArgumentException">The value nests too deep, as it does if it contains itself.</exception>
        public static Body From(object value) => value as Body ?? new Body(Packer.Pack(value));

        /// <summary>
        /// Decodes the value, and skips keys that <typeparamref name="T"/> has no member for. As <c>object</c>,
        /// a map is a <c>Dictionary&lt;object, object&gt;</c>, an array an <c>object[]</c>, and an integer a long.
        /// </summary>
        /// <exception cref="FormatException">
        /// The value doesn't fit the type, lacks one of its members, or has keys of which none is a member.
        /// </exception>
        public T As<T>() => (T)Mapper.Map(Unpacker.Unpack(Bytes), typeof(T));

        /// <summary>What is inside, if this is Rust's <c>Err</c>: a map with that one key.</summary>
        internal Body Error =>
            Bytes.Take(ErrKey.Length).SequenceEqual(ErrKey) ? new Body(Bytes.Skip(ErrKey.Length).ToArray()) : null;

        internal T AsAnswer<T>() => (T)Mapper.MapAnswer(Unpacker.Unpack(Bytes), typeof(T));
    }

    /// <summary>Lets a <see cref="Body"/> lack this member, which then keeps its default. A nullable number always may.</summary>
    [AttributeUsage(AttributeTargets.Field | AttributeTargets.Property)]
    public sealed class MayBeAbsentAttribute : Attribute
    {
    }

    /// <summary>Gives a member of a class or of an enum another name in a <see cref="Body"/>.</summary>
    [AttributeUsage(AttributeTargets.Field | AttributeTargets.Property)]
    public sealed class WireNameAttribute : Attribute
    {
        /// <summary>Takes the name as the actor knows it.</summary>
        public WireNameAttribute(string name) => Name = name;

        /// <summary>The name as the actor knows it.</summary>
        public string Name { get; }
    }
}
