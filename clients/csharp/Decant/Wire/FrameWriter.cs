using System;
using System.Collections.Generic;
using System.IO;
using System.Text;

namespace Decant.Wire
{
    /// <summary>Writes frames into small WebSocket messages.</summary>
    internal sealed class FrameWriter
    {
        /// <summary>The largest message that a door always reads at once, and what of it a piece's head leaves.</summary>
        public const int SmallMessageBytes = 4000, PieceBytes = SmallMessageBytes - 4;

        readonly MemoryStream output = new MemoryStream();

        /// <summary>Frames share a message while it stays small. A larger tell or ask is cut into pieces.</summary>
        public void Write(IEnumerable<ClientFrame> frames, Action<byte[]> send)
        {
            foreach (var frame in frames)
            {
                var before = (int)output.Length;
                frame.WriteTo(this);
                if (output.Length > SmallMessageBytes && before > 0) send(Take(before));
                if (output.Length > SmallMessageBytes && frame is ClientFrame.Message) Cut(Take((int)output.Length), send);
            }
            if (output.Length > 0) send(Take((int)output.Length));
        }

        void Cut(byte[] whole, Action<byte[]> send)
        {
            for (var at = 0; at < whole.Length; at += PieceBytes)
            {
                var length = Math.Min(PieceBytes, whole.Length - at);
                Byte(0x0f).Byte(at + length == whole.Length ? 1 : 0).Number(length).output.Write(whole, at, length);
                send(Take((int)output.Length));
            }
        }

        /// <summary>Takes the first bytes out.</summary>
        byte[] Take(int count)
        {
            var all = output.ToArray();
            output.SetLength(0);
            output.Write(all, count, all.Length - count);
            Array.Resize(ref all, count);
            return all;
        }

        public FrameWriter Byte(int value)
        {
            output.WriteByte((byte)value);
            return this;
        }

        public FrameWriter Number(long value)
        {
            for (; value >= 0x80; value >>= 7) Byte((int)(value & 0x7f) | 0x80);
            return Byte((int)value);
        }

        public FrameWriter Bytes(byte[] value)
        {
            Number(value.Length).output.Write(value, 0, value.Length);
            return this;
        }

        public FrameWriter Text(string value) => Bytes(Encoding.UTF8.GetBytes(value));
    }
}
