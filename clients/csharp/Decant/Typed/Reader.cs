using System;
using Decant.Bodies;

namespace Decant.Typed
{
    /// <summary>Reads MessagePack item by item, and throws a FormatException at one of another type.</summary>
    internal sealed class Reader
    {
        /// <summary>The extension for a patch's column of 32-bit floats.</summary>
        const int Floats = 125;

        readonly byte[] bytes;
        /// <summary>How many of the <c>Some</c> around the next nil have been entered.</summary>
        int somes;
        int depth;

        public Reader(byte[] bytes, int at = 0)
        {
            this.bytes = bytes;
            At = at;
        }

        public int At { get; set; }
        /// <summary>If there is one, it hears of each object that is made from these bytes.</summary>
        public Changes Changes { get; set; }
        /// <summary>How many fields were skipped, since only a newer game has them.</summary>
        public int SkippedFields { get; private set; }
        public bool IsAtList => Tag >> 4 == 9 || Tag == 0xdc || Tag == 0xdd;
        public bool IsAtMap => Tag >> 4 == 8 || Tag == 0xde || Tag == 0xdf;
        public bool IsAtBinary => Tag >= 0xc4 && Tag <= 0xc6;

        int Tag => At < bytes.Length ? bytes[At] : throw Expected("a value");
        bool IsAtText => Tag >> 5 == 5 || (Tag >= 0xd9 && Tag <= 0xdb);

        public static FormatException Expected(string what) => new FormatException($"{what} was expected");

        public void Finish()
        {
            if (At < bytes.Length) throw new FormatException("bytes follow a body's value");
        }

        /// <summary>Reads a part of a value. Every codec reads its parts through here, which protects the stack.</summary>
        public T Read<T>(Codec<T> codec)
        {
            if (++depth > 4 * Unpacker.MaxDepth) throw new FormatException("a body nests too deep");
            if (depth > Unpacker.SafeDepth) Unpacker.RequireStack();
            var value = codec.Read(this);
            depth--;
            if (Changes != null && !typeof(T).IsValueType) Changes.NoteMade(value);
            return value;
        }

        /// <summary>Reads exactly these bytes, if they are next.</summary>
        public bool Take(byte[] expected)
        {
            if (expected.Length > bytes.Length - At) return false;
            for (var index = 0; index < expected.Length; index++)
                if (bytes[At + index] != expected[index]) return false;
            At += expected.Length;
            return true;
        }

        /// <summary>Reads a nil, or else enters one <c>Some</c>.</summary>
        public bool TakeNil()
        {
            var isInSome = Tag == 0xd4 && bytes.Length - At >= 3 && bytes[At + 1] == Unpacker.SomeNil;
            if (isInSome ? somes++ < bytes[At + 2] : Tag != 0xc0) return false;
            At += isInSome ? 3 : 1;
            somes = 0;
            return true;
        }

        public bool Bool() => Tag >> 1 == 0xc2 >> 1 ? Number(1) == 0xc3 : throw Expected("a bool");

        /// <summary>A ulong comes as the long that has its bits.</summary>
        public long Integer(long least, ulong most)
        {
            var tag = (int)Number(1);
            var isUnsigned = tag >= 0xcc && tag <= 0xcf;
            long value = unchecked((sbyte)tag);
            if (isUnsigned) value = Number(1 << (tag - 0xcc));
            else if (tag >= 0xd0 && tag <= 0xd3)
            {
                var unusedBits = 64 - (8 << (tag - 0xd0));
                value = Number(1 << (tag - 0xd0)) << unusedBits >> unusedBits;
            }
            else if (value < -32) throw Expected("an integer");
            var fits = value < 0 && !isUnsigned ? value >= least : unchecked((ulong)value) <= most;
            return fits ? value : throw Expected($"an integer from {least} to {most}");
        }

        public float Single() =>
            Number(1) == 0xca ? BitConverter.ToSingle(BitConverter.GetBytes((uint)Number(4)), 0) : throw Expected("an f32");

        public double Double()
        {
            if (Tag == 0xca) return Single();
            return Number(1) == 0xcb ? BitConverter.Int64BitsToDouble(Number(8)) : throw Expected("an f64");
        }

        public string Text()
        {
            var start = IsAtText ? Advance(TextLength()) : throw Expected("a text");
            return System.Text.Encoding.UTF8.GetString(bytes, start, At - start);
        }

        public byte[] Binary() => IsAtBinary ? Since(Advance(Length(0xc4, 1))) : throw Expected("a string of bytes");

        public int ListLength() => IsAtList ? Count(Tag < 0xa0 ? Number(1) - 0x90 : Length(0xdc, 2)) : throw Expected("a list");

        public int MapLength() => IsAtMap ? Count(Tag < 0x90 ? Number(1) - 0x80 : Length(0xde, 2)) : throw Expected("a map");

        /// <summary>The bytes of the next value.</summary>
        public byte[] Value()
        {
            var value = Since(PassOver().At);
            if (somes == 0) return value;
            value[2] -= (byte)somes;
            somes = 0;
            return value[2] == 0 ? new byte[] { 0xc0 } : value;
        }

        /// <summary>Skips the value of a field that the types lack.</summary>
        public void SkipField()
        {
            SkippedFields++;
            PassOver();
        }

        /// <summary>Skips a value, and returns a reader that is at it.</summary>
        public Reader PassOver()
        {
            var reader = new Reader(bytes, At);
            for (long left = 1; left > 0; left--)
            {
                var tag = Tag;
                if (IsAtList) left += ListLength();
                else if (IsAtMap) left += 2L * MapLength();
                else if (IsAtText) Advance(TextLength());
                else if (IsAtBinary) Advance(Length(0xc4, 1));
                else if (tag >= 0xca && tag <= 0xd3) Advance(1 + (1 << (tag & 3)));
                else if (tag >= 0xc7 && tag <= 0xd8) Advance(1 + ExtensionLength());
                else Advance(1);
            }
            return reader;
        }

        /// <summary>Begins a table's column of so many values, and returns the reader that has them.</summary>
        public Reader Column(int rows)
        {
            if (IsAtList) return ListLength() == rows ? this : throw Patch.Misfit();
            if (ExtensionLength() != 4L * rows || Number(1) != Floats) throw Patch.Misfit();
            var from = Advance(4L * rows);
            var floats = new byte[5 * rows];
            for (var to = 0; to < floats.Length; to++) floats[to] = to % 5 == 0 ? (byte)0xca : bytes[from++];
            return new Reader(floats);
        }

        long TextLength() => Tag < 0xc0 ? Number(1) - 0xa0 : Length(0xd9, 1);

        long ExtensionLength()
        {
            if (Tag >= 0xc7 && Tag <= 0xc9) return Length(0xc7, 1);
            return Tag >= 0xd4 && Tag <= 0xd8 ? 1 << (int)(Number(1) - 0xd4) : throw Expected("an extension");
        }

        /// <summary>Reads a tag and a length, whose width doubles with each tag after the first.</summary>
        long Length(int firstTag, int width) => Number(width << (int)(Number(1) - firstTag));

        long Number(int width)
        {
            long value = 0;
            for (var at = Advance(width); at < At; at++) value = (value << 8) | bytes[at];
            return value;
        }

        int Count(long count) => count <= bytes.Length - At ? (int)count : throw new FormatException("the bytes end too early");

        int Advance(long length) => (At += Count(length)) - (int)length;

        byte[] Since(int start)
        {
            var part = new byte[At - start];
            Buffer.BlockCopy(bytes, start, part, 0, part.Length);
            return part;
        }
    }
}
