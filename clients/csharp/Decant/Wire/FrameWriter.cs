using System.IO;
using System.Text;

namespace Decant.Wire
{
    /// <summary>Writes the fields of frames into one WebSocket message.</summary>
    internal sealed class FrameWriter
    {
        readonly MemoryStream output = new MemoryStream();
        int frames;

        public bool IsEmpty => frames == 0;

        /// <summary>Adds a frame, unless the message has others and the door would refuse it then.</summary>
        public bool TryAdd(ClientFrame frame)
        {
            var before = output.Length;
            frame.WriteTo(this);
            var fits = output.Length <= ClientFrame.MaxMessageBytes && frames < ClientFrame.MaxFramesPerMessage;
            if (!fits && !IsEmpty)
            {
                output.SetLength(before);
                return false;
            }
            frames++;
            return true;
        }

        /// <summary>Gives the message, and begins the next.</summary>
        public byte[] Take()
        {
            var message = output.ToArray();
            output.SetLength(0);
            frames = 0;
            return message;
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
