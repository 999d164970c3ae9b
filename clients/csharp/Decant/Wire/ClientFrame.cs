using System.Text;

namespace Decant.Wire
{
    /// <summary>A frame that a client sends, as docs/client-protocol.md lists them.</summary>
    internal abstract class ClientFrame
    {
        /// <summary>The largest WebSocket message that a client may send.</summary>
        public const int MaxMessageBytes = 1 << 20;

        public abstract void WriteTo(FrameWriter output);

        public sealed class Hello : ClientFrame
        {
            public string Token, Session = "";
            public long Version = 2, Epoch, Window;
            public bool Clock;

            public override void WriteTo(FrameWriter output)
            {
                if (Window == 0 && !Clock) output.Byte(0x01).Text(Token).Text(Session).Number(Epoch);
                else output.Byte(Clock ? 0x15 : 0x0d).Number(Version).Text(Token).Text(Session).Number(Epoch).Number(Window);
            }
        }

        public sealed class Join : ClientFrame
        {
            public long Channel;
            public string Actor;
            public bool Subscribe;
            public long? Repeat, Stamp;

            public override void WriteTo(FrameWriter output)
            {
                var tag = Stamp == null ? (Repeat == null ? 0x02 : 0x0c) : (Repeat == null ? 0x16 : 0x17);
                output.Byte(tag).Number(Channel).Text(Actor).Byte(Subscribe ? 1 : 0);
                if (Repeat != null) output.Number(Repeat.Value);
                if (Stamp != null) output.Number(Stamp.Value);
            }
        }

        public sealed class Resume : ClientFrame
        {
            public long Channel, Binding, Ack, Received;
            public string Actor;

            public override void WriteTo(FrameWriter output) =>
                output.Byte(0x03).Number(Channel).Text(Actor).Number(Binding).Number(Ack).Number(Received);
        }

        public abstract class Message : ClientFrame
        {
            public long Channel, Seq, Received;
            public string Name;
            public Body Body;
            /// <summary>Its traceparent, until that has been named to a door.</summary>
            internal string Traceparent;

            public int Bytes => Encoding.UTF8.GetByteCount(Name) + Body.Bytes.Length;

            /// <summary>What it takes of a window or of credit.</summary>
            public int Cost => 512 + Bytes;

            /// <summary>A copy that acknowledges no delivery.</summary>
            public Message WithoutReceived()
            {
                var copy = (Message)MemberwiseClone();
                copy.Received = 0;
                return copy;
            }

            protected void WriteFields(FrameWriter output) =>
                output.Number(Channel).Number(Seq).Number(Received).Text(Name).Bytes(Body.Bytes);
        }

        public sealed class Tell : Message
        {
            public override void WriteTo(FrameWriter output) => WriteFields(output.Byte(0x04));
        }

        public sealed class Ask : Message
        {
            public override void WriteTo(FrameWriter output) => WriteFields(output.Byte(0x05));
        }

        public sealed class BareAck : ClientFrame
        {
            public long Channel, Received;

            public override void WriteTo(FrameWriter output) => output.Byte(0x06).Number(Channel).Number(Received);
        }

        public sealed class Leave : ClientFrame
        {
            public long Channel;

            public override void WriteTo(FrameWriter output) => output.Byte(0x07).Number(Channel);
        }

        public sealed class Want : ClientFrame
        {
            public long Channel, Upto, Bytes;

            public override void WriteTo(FrameWriter output) => output.Byte(0x0e).Number(Channel).Number(Upto).Number(Bytes);
        }

        public sealed class Queued : ClientFrame
        {
            public long Channel, Upto;

            public override void WriteTo(FrameWriter output) => output.Byte(0x10).Number(Channel).Number(Upto);
        }

        public sealed class Trace : ClientFrame
        {
            public long Channel;
            public string Parent;

            public override void WriteTo(FrameWriter output) => output.Byte(0x20).Number(Channel).Text(Parent);
        }

        public sealed class Watch : ClientFrame
        {
            public long Channel, Version;

            public override void WriteTo(FrameWriter output) => output.Byte(0x11).Number(Channel).Number(Version);
        }

        public sealed class Seen : ClientFrame
        {
            public long Channel, Version;

            public override void WriteTo(FrameWriter output) => output.Byte(0x12).Number(Channel).Number(Version);
        }

        public sealed class Ping : ClientFrame
        {
            public long Heartbeat;

            public override void WriteTo(FrameWriter output)
            {
                if (Heartbeat == 0) output.Byte(0x08);
                else output.Byte(0x18).Number(Heartbeat);
            }
        }

        public sealed class Renew : ClientFrame
        {
            public string Token;

            public override void WriteTo(FrameWriter output) => output.Byte(0x09).Text(Token);
        }

        public sealed class Recall : ClientFrame
        {
            public string Token;

            public override void WriteTo(FrameWriter output) => output.Byte(0x13).Text(Token);
        }

        public sealed class Finish : ClientFrame
        {
            public long Channel, Received;

            public override void WriteTo(FrameWriter output) => output.Byte(0x14).Number(Channel).Number(Received);
        }

        public sealed class Probe : ClientFrame
        {
            public string Node;

            public override void WriteTo(FrameWriter output) => output.Byte(0x0a).Text(Node);
        }
    }
}
