using System;
using System.Text;

namespace Decant.Wire
{
    /// <summary>Reads bytes from the network, and throws a FormatException where they run out.</summary>
    internal sealed class ByteReader
    {
        static readonly Encoding StrictUtf8 = new UTF8Encoding(false, throwOnInvalidBytes: true);

        readonly byte[] input;
        int position;

        public ByteReader(byte[] input) => this.input = input;

        public bool IsAtEnd => position == input.Length;

        public byte Byte() => input[Advance(1)];

        public byte[] Bytes(long length)
        {
            var start = Advance(length);
            var bytes = new byte[length];
            Buffer.BlockCopy(input, start, bytes, 0, bytes.Length);
            return bytes;
        }

        public string Text(long length)
        {
            try
            {
                return StrictUtf8.GetString(input, Advance(length), (int)length);
            }
            catch (ArgumentException)
            {
                throw new FormatException("a text is not UTF-8");
            }
        }

        /// <summary>Checks a count of things that each take a byte at least, before room is made for them.</summary>
        public int Count(long count) =>
            count <= input.Length - position ? (int)count : throw new FormatException("the bytes end too early");

        int Advance(long length)
        {
            var start = position;
            position += Count(length);
            return start;
        }
    }
}
