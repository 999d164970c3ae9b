using System;
using System.Collections.Generic;

namespace Decant.Wire
{
    /// <summary>Reads a door's binary message. An initializer below lists its fields in their order on the wire.</summary>
    internal sealed class FrameReader
    {
        readonly ByteReader input;

        FrameReader(byte[] message) => input = new ByteReader(message);

        /// <exception cref="FormatException">The message is not a series of whole frames.</exception>
        public static List<DoorFrame> ReadAll(byte[] message)
        {
            var reader = new FrameReader(message);
            var frames = new List<DoorFrame>();
            while (!reader.input.IsAtEnd) frames.Add(reader.Frame());
            return frames;
        }

        DoorFrame Frame()
        {
            var tag = input.Byte();
            switch (tag)
            {
                case 0x81:
                    return new DoorFrame.Welcome { Node = Text(), Doors = Texts(), Window = Small() };
                case 0x82:
                    return new DoorFrame.Joined { Channel = Small(), Binding = Number() };
                case 0x83:
                    return new DoorFrame.BareAck { Channel = Small(), Ack = Number() };
                case 0x84:
                    return new DoorFrame.Answer
                    {
                        Channel = Small(), Seq = Number(), Ack = Number(), To = Number(), Body = ReadBody(),
                    };
                case 0x85:
                    return new DoorFrame.Failed
                    {
                        Channel = Small(), Seq = Number(), Ack = Number(), To = Number(),
                        Code = ReadCode(), Reason = Text(),
                    };
                case 0x86:
                    return new DoorFrame.Push
                    {
                        Channel = Small(), Seq = Number(), Ack = Number(), Name = Text(), Body = ReadBody(),
                    };
                case 0x87:
                    return new DoorFrame.Closed
                    {
                        Channel = Small(), Ack = Number(), Code = ReadCode(), Reason = Text(),
                    };
                case 0x88:
                    return new DoorFrame.Moved { Node = Text() };
                case 0x89:
                    return new DoorFrame.Handover { Doors = Texts(), Pass = Text() };
                case 0x8a:
                    return new DoorFrame.Pong();
                case 0x8b:
                    return new DoorFrame.Error { Code = ReadCode(), Reason = Text() };
                case 0x8c:
                    return new DoorFrame.Renewed();
                case 0x8d:
                    return new DoorFrame.RenewFailed { Code = ReadCode(), Reason = Text() };
                case 0x8e:
                    return new DoorFrame.Expiring { Seconds = Small() };
                case 0x8f:
                    return new DoorFrame.Skip { Channel = Small(), Seq = Number() };
                case 0x90:
                    return new DoorFrame.Gone();
                case 0x91:
                    return new DoorFrame.Alive();
                case 0x9e:
                    return new DoorFrame.Heartbeat();
                case 0x92:
                    return new DoorFrame.Behind { Seconds = Small() };
                case 0x93:
                    return new DoorFrame.Resumed { Channel = Small() };
                case 0x94:
                    return new DoorFrame.Credit { Channel = Small(), Upto = Number() };
                case 0x9a:
                    return new DoorFrame.Busy { Millis = Small() };
                case 0x9d:
                    return new DoorFrame.Clock { Millis = Number() };
                case 0x95:
                    return new DoorFrame.Rewound { Channel = Small(), Seq = Number(), Ack = Number(), Ran = Number() };
                case 0x96:
                    return new DoorFrame.Flowing();
                case 0x98:
                    return new DoorFrame.Again { Channel = Small() };
                case 0x99:
                    return new DoorFrame.Joining { Channel = Small(), Waited = Number() };
                case 0x9b:
                    return new DoorFrame.View
                    {
                        Channel = Small(), Version = Number(), Whole = Flag(), Confirm = Flag(), Body = ReadBody(),
                    };
                case 0x9c:
                    return new DoorFrame.Stale { Channel = Small(), Code = ReadCode(), Reason = Text() };
                case 0x97:
                    return new DoorFrame.Piece { Last = Flag(), Bytes = input.Bytes(Number()) };
                default:
                    throw new FormatException($"no frame from a door starts with the byte {tag}");
            }
        }

        /// <summary>The protocol's counters stay below 2^53, so nine bytes of seven bits are enough.</summary>
        long Number()
        {
            long value = 0;
            for (var shift = 0; shift < 63; shift += 7)
            {
                var next = input.Byte();
                value |= (long)(next & 0x7f) << shift;
                if (next < 0x80) return value;
            }
            throw new FormatException("a number is too large");
        }

        long Small()
        {
            var value = Number();
            return value <= uint.MaxValue ? value : throw new FormatException("a number is over 32 bits");
        }

        bool Flag()
        {
            var value = input.Byte();
            return value <= 1 ? value == 1 : throw new FormatException("a flag is neither 0 nor 1");
        }

        string Text() => input.Text(Number());

        Body ReadBody() => new Body(input.Bytes(Number()));

        string[] Texts()
        {
            var texts = new string[input.Count(Number())];
            for (var index = 0; index < texts.Length; index++) texts[index] = Text();
            return texts;
        }

        Code ReadCode()
        {
            var code = (Code)input.Byte();
            return Enum.IsDefined(typeof(Code), code) ? code : throw new FormatException($"unknown code {code}");
        }
    }
}
