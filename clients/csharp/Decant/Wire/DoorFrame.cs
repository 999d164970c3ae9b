namespace Decant.Wire
{
    /// <summary>A frame that a door sends, as docs/client-protocol.md lists them.</summary>
    internal abstract class DoorFrame
    {
        public sealed class Welcome : DoorFrame
        {
            public string Node;
            public string[] Doors;
            public long Window;
        }

        public abstract class OfChannel : DoorFrame
        {
            public long Channel;
        }

        public sealed class Joined : OfChannel
        {
            public long Binding;
        }

        public sealed class Resumed : OfChannel { }

        /// <summary>The door has dropped the channel's join, and wants it again.</summary>
        public sealed class Again : OfChannel { }

        /// <summary>The channel's join has waited so many more milliseconds for an actor that didn't run.</summary>
        public sealed class Joining : OfChannel
        {
            public long Waited;
        }

        public sealed class Credit : OfChannel
        {
            public long Upto;
        }

        /// <summary>Newer messages have replaced the deliveries up to <see cref="Seq"/>.</summary>
        public sealed class Skip : OfChannel
        {
            public long Seq;
        }

        /// <summary>A frame that says how far the client's messages are committed.</summary>
        public abstract class Acknowledging : OfChannel
        {
            public long Ack;
        }

        public sealed class BareAck : Acknowledging { }

        public abstract class Delivery : Acknowledging
        {
            public long Seq;

            public abstract int Bytes { get; }
        }

        /// <summary>A delivery about the client's message with the number <see cref="To"/>.</summary>
        public abstract class Outcome : Delivery
        {
            public long To;
        }

        public sealed class Answer : Outcome
        {
            public Body Body;

            public override int Bytes => Body.Bytes.Length;
        }

        public sealed class Failed : Outcome
        {
            public Code Code;
            public string Reason;

            public override int Bytes => Reason.Length;
        }

        public sealed class Push : Delivery
        {
            public string Name;
            public Body Body;

            public override int Bytes => Body.Bytes.Length;
        }

        /// <summary>A real-time actor went back to its last save, which has the messages up to <see cref="Ran"/>.</summary>
        public sealed class Rewound : Delivery
        {
            public long Ran;

            public override int Bytes => 0;
        }

        public sealed class Closed : Acknowledging
        {
            public Code Code;
            public string Reason;
        }

        public sealed class View : OfChannel
        {
            public long Version;
            public bool Whole, Confirm;
            public Body Body;
        }

        public sealed class Stale : OfChannel
        {
            public Code Code;
            public string Reason;
        }

        public sealed class Handover : DoorFrame
        {
            public string[] Doors;
            /// <summary>Empty if the client is to show its token.</summary>
            public string Pass;
        }

        public sealed class Pong : DoorFrame { }

        public sealed class Gone : DoorFrame { }

        public sealed class Alive : DoorFrame { }

        public sealed class Flowing : DoorFrame { }

        public sealed class Piece : DoorFrame
        {
            public bool Last;
            public byte[] Bytes;
        }

        public sealed class Heartbeat : DoorFrame { }

        public sealed class Behind : DoorFrame
        {
            public long Seconds;
        }

        public sealed class Busy : DoorFrame
        {
            public long Millis;
        }

        public sealed class Clock : DoorFrame
        {
            public long Millis;
        }

        public sealed class Error : DoorFrame
        {
            public Code Code;
            public string Reason;
        }

        /// <summary>A frame that a session only passes on to the application.</summary>
        public abstract class Notice : DoorFrame { }

        public sealed class Moved : Notice
        {
            public string Node;
        }

        public sealed class Renewed : Notice { }

        public sealed class RenewFailed : Notice
        {
            public Code Code;
            public string Reason;
        }

        public sealed class Expiring : Notice
        {
            public long Seconds;
        }
    }
}
