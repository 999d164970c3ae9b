using System;
using System.Collections.Generic;
using Decant.Wire;

namespace Decant.Bodies
{
    /// <summary>Reads MessagePack into numbers, texts, arrays and dictionaries.</summary>
    internal sealed class Unpacker
    {
        /// <summary>An actor's values may nest deeper than a client's.</summary>
        public const int MaxDepth = 2048;

        /// <summary>Any thread has the stack for so many levels.</summary>
        public const int SafeDepth = 256;

        /// <summary>The extension for a nil inside Rust's <c>Some</c>.</summary>
        public const int SomeNil = 127;

        readonly ByteReader input;

        Unpacker(byte[] bytes) => input = new ByteReader(bytes);

        public static object Unpack(byte[] bytes)
        {
            var unpacker = new Unpacker(bytes);
            var value = unpacker.Value(0);
            return unpacker.input.IsAtEnd ? value : throw new FormatException("bytes follow a body's value");
        }

        /// <summary>Throws unless this thread has the stack for one more level.</summary>
        public static void RequireStack()
        {
            try
            {
                System.Runtime.CompilerServices.RuntimeHelpers.EnsureSufficientExecutionStack();
            }
            catch (InsufficientExecutionStackException)
            {
                throw new FormatException("a body nests too deep for this thread's stack");
            }
        }

        object Value(int depth)
        {
            if (depth > MaxDepth) throw new FormatException("a body nests too deep");
            if (depth > SafeDepth) RequireStack();
            var tag = input.Byte();
            if (tag < 0x80 || tag >= 0xe0) return (long)(sbyte)tag;
            if (tag < 0x90) return Map(tag & 0x0f, depth);
            if (tag < 0xa0) return List(tag & 0x0f, depth);
            if (tag < 0xc0) return input.Text(tag & 0x1f);
            switch (tag)
            {
                case 0xc0: return null;
                case 0xc2: return false;
                case 0xc3: return true;
                case 0xc4: case 0xc5: case 0xc6: return input.Bytes(Number(1 << (tag - 0xc4)));
                case 0xca: return (double)BitConverter.ToSingle(BitConverter.GetBytes((int)Number(4)), 0);
                case 0xcb: return BitConverter.Int64BitsToDouble(Number(8));
                case 0xcc: case 0xcd: case 0xce: case 0xcf: return Unsigned(1 << (tag - 0xcc));
                case 0xd0: return (long)(sbyte)Number(1);
                case 0xd1: return (long)(short)Number(2);
                case 0xd2: return (long)(int)Number(4);
                case 0xd3: return Number(8);
                case 0xd4: return input.Byte() == SomeNil ? NilInside(input.Byte()) : throw Unsupported(tag);
                case 0xd9: case 0xda: case 0xdb: return input.Text(Number(1 << (tag - 0xd9)));
                case 0xdc: case 0xdd: return List(Number(2 << (tag - 0xdc)), depth);
                case 0xde: case 0xdf: return Map(Number(2 << (tag - 0xde)), depth);
                default: throw Unsupported(tag);
            }
        }

        static object NilInside(int somes) => somes == 0 ? null : new Some<object>(NilInside(somes - 1));

        static FormatException Unsupported(int tag) =>
            new FormatException($"a body has the MessagePack tag {tag}, which is not supported");

        long Number(int bytes)
        {
            long value = 0;
            while (bytes-- > 0) value = (value << 8) | input.Byte();
            return value;
        }

        /// <summary>A long, unless only a ulong can hold it.</summary>
        object Unsigned(int bytes)
        {
            var value = Number(bytes);
            return value >= 0 ? (object)value : (ulong)value;
        }

        object[] List(long count, int depth)
        {
            var items = new object[input.Count(count)];
            for (var index = 0; index < items.Length; index++) items[index] = Value(depth + 1);
            return items;
        }

        Dictionary<object, object> Map(long count, int depth)
        {
            var map = new Dictionary<object, object>(input.Count(count));
            while (count-- > 0)
            {
                var key = Value(depth + 1) ?? throw new FormatException("a map's key is nil");
                map[key] = Value(depth + 1);
            }
            return map;
        }
    }
}
