using Decant.Wire;

namespace Decant.Protocol
{
    /// <summary>
    /// Shows the door that this client reads, since the door's own ping waits behind whatever a proxy has buffered.
    /// It counts what has come on the connection, on all channels, since the last frame went out.
    /// </summary>
    internal sealed class SignOfLife
    {
        /// <summary>A client that reads much says this often that it is still there.</summary>
        public const double EveryMs = 1000;
        /// <summary>So much holds the door's ping up only for a moment, even on a narrow line.</summary>
        const int LittleBytes = 8 << 10;
        /// <summary>What a frame counts for besides its body.</summary>
        const int FrameBytes = 32;

        readonly double everyMs;
        double sentAt;
        long bytes;

        public SignOfLife(double everyMs = EveryMs) => this.everyMs = everyMs;

        public bool IsDue { get; private set; }

        /// <summary>A frame has gone out.</summary>
        public void Give(double now)
        {
            sentAt = now;
            bytes = 0;
            IsDue = false;
        }

        public void Hear(double now, DoorFrame frame) =>
            Hear(now, FrameBytes + ((frame as DoorFrame.Delivery)?.Bytes ?? (frame as DoorFrame.View)?.Body.Bytes.Length ?? 0));

        public void Hear(double now, int count)
        {
            bytes += count;
            IsDue = bytes >= LittleBytes && now >= sentAt + everyMs;
        }
    }
}
