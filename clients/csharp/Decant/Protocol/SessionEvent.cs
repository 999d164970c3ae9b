using Decant.Wire;

namespace Decant.Protocol
{
    /// <summary>Why a connection is made.</summary>
    internal enum Cause { First, Handover, Resume }

    /// <summary>What a session puts out, besides frames. A link is a connection, numbered by its epoch.</summary>
    internal abstract class SessionEvent
    {
        public sealed class Dial : SessionEvent
        {
            public long Link;
            public string Url;
        }

        public sealed class Hangup : SessionEvent
        {
            public long Link;
        }

        public sealed class Connected : SessionEvent
        {
            public long Link;
            public string Node;
            public Cause Cause;
        }

        public sealed class Disconnected : SessionEvent
        {
            public long Link;
            public bool Silent;
        }

        public sealed class Noticed : SessionEvent
        {
            public DoorFrame.Notice Notice;
        }

        /// <summary>The session is over.</summary>
        public sealed class Failed : SessionEvent
        {
            public Code Code;
            public string Reason;
        }

        public abstract class OfChannel : SessionEvent
        {
            public long Channel;
        }

        public sealed class Joined : OfChannel { }

        public sealed class Acked : OfChannel
        {
            public long Ack;
        }

        public sealed class Delivered : OfChannel
        {
            public DoorFrame.Delivery Delivery;
            /// <summary>Whether it is for an ask that has had its answer, which a rewind took back.</summary>
            public bool Again;
        }

        public sealed class Viewed : OfChannel
        {
            /// <summary>Whether the body is the view, and not a patch to the last.</summary>
            public bool Whole;
            public Body Body;
        }

        public sealed class Stale : OfChannel
        {
            public Code Code;
            public string Reason;
        }

        public sealed class Closed : OfChannel
        {
            public long Ack;
            public Code Code;
            public string Reason;
        }
    }
}
