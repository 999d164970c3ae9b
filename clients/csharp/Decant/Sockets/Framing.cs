using System;
using System.IO;
using System.Security.Cryptography;
using System.Threading.Tasks;

namespace Decant.Sockets
{
    internal enum Opcode { Continuation = 0, Text = 1, Binary = 2, Close = 8, Ping = 9, Pong = 10 }

    /// <summary>
    /// The frames of a WebSocket, as a client reads and writes them. Mono's own WebSocket answers a ping from its
    /// reader, and throws now and then if that meets a send.
    /// </summary>
    internal sealed class Framing
    {
        public struct Head
        {
            public Opcode Opcode;
            public bool IsLast;
            public long Length;
        }

        const int BufferBytes = 16 << 10;
        const int LongestShortFrame = 125;

        readonly Stream stream;
        readonly RandomNumberGenerator masks = RandomNumberGenerator.Create();
        readonly byte[] buffer = new byte[BufferBytes];
        int start, end;

        /// <summary>One task may read, while another writes.</summary>
        public Framing(Stream stream) => this.stream = stream;

        public async Task<Head> ReadHead()
        {
            var bits = await ReadNumber(2);
            var head = new Head { IsLast = (bits & 0x8000) != 0, Opcode = (Opcode)((bits >> 8) & 0xf), Length = bits & 0x7f };
            if (head.Length > LongestShortFrame) head.Length = await ReadNumber(head.Length == 126 ? 2 : 8);
            var isBadControl = head.Opcode >= Opcode.Close && (!head.IsLast || head.Length > LongestShortFrame);
            // No extension was agreed on, and a door masks nothing.
            if ((bits & 0x7080) != 0 || head.Length < 0 || isBadControl) throw new IOException("a WebSocket frame is malformed");
            return head;
        }

        /// <summary>Adds at least one byte of a frame's payload, and returns how many.</summary>
        public async Task<int> ReadSome(MemoryStream into, long most)
        {
            if (start == end) await Fill();
            var count = (int)Math.Min(most, end - start);
            into.Write(buffer, start, count);
            start += count;
            return count;
        }

        public Task Write(Opcode opcode, byte[] payload)
        {
            var lengthBytes = payload.Length <= LongestShortFrame ? 0 : payload.Length <= ushort.MaxValue ? 2 : 8;
            var frame = new byte[2 + lengthBytes + 4 + payload.Length];
            frame[0] = (byte)(0x80 | (int)opcode);
            frame[1] = (byte)(0x80 | (lengthBytes == 0 ? payload.Length : lengthBytes == 2 ? 126 : 127));
            for (var index = 0; index < lengthBytes; index++) frame[1 + lengthBytes - index] = (byte)((long)payload.Length >> (8 * index));
            var mask = new byte[4];
            masks.GetBytes(mask);
            mask.CopyTo(frame, 2 + lengthBytes);
            for (var index = 0; index < payload.Length; index++) frame[6 + lengthBytes + index] = (byte)(payload[index] ^ mask[index % 4]);
            return stream.WriteAsync(frame, 0, frame.Length);
        }

        async Task<long> ReadNumber(int bytes)
        {
            long number = 0;
            for (; bytes > 0; bytes--)
            {
                if (start == end) await Fill();
                number = (number << 8) + buffer[start++];
            }
            return number;
        }

        async Task Fill()
        {
            var count = await stream.ReadAsync(buffer, 0, buffer.Length);
            if (count == 0) throw new IOException("the connection ended without a WebSocket's close");
            start = 0;
            end = count;
        }
    }
}
