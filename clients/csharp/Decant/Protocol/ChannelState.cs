using System;
using System.Collections.Generic;
using System.Linq;
using System.Text;
using Decant.Wire;

namespace Decant.Protocol
{
    /// <summary>An amount of messages.</summary>
    internal struct Amount
    {
        public readonly long Messages, Bytes;

        public Amount(long messages, long bytes)
        {
            Messages = messages;
            Bytes = bytes;
        }

        public static Amount Of(ClientFrame.Message message) =>
            new Amount(1, Encoding.UTF8.GetByteCount(message.Name) + message.Body.Bytes.Length);

        public Amount Plus(Amount other, int times = 1) =>
            new Amount(Messages + times * other.Messages, Bytes + times * other.Bytes);

        /// <summary>One message always fits an empty window, so that nothing waits for ever.</summary>
        public bool HasRoom(Amount more, Amount limit) =>
            Messages == 0 || (Messages + more.Messages <= limit.Messages && Bytes + more.Bytes <= limit.Bytes);
    }

    /// <summary>One channel's counters and unacknowledged messages.</summary>
    internal sealed class ChannelState
    {
        /// <summary>Deliveries are acknowledged at once after this many, or this many bytes.</summary>
        const int AckDeliveries = 64, AckBytes = 8 << 10;

        enum Leaving { No, Wanted, Sent }

        public readonly long Channel;
        readonly string actor;
        readonly bool subscribe;
        /// <summary>Whether its join has been sent, so that the actor may have admitted it.</summary>
        bool isOpened;
        /// <summary>Whether a connection before the present one has carried its join.</summary>
        bool isRepeat;
        /// <summary>By their numbers, which run from the one after Ack to LastSeq.</summary>
        readonly Dictionary<long, ClientFrame.Message> unacknowledged = new Dictionary<long, ClientFrame.Message>();
        Leaving leaving;
        /// <summary>The asks that have no answer yet. An actor may answer them in any order.</summary>
        readonly HashSet<long> unanswered = new HashSet<long>();
        /// <summary>The last message that the last rewind kept.</summary>
        long kept;
        /// <summary>The later asks that had their answers by then.</summary>
        long[] takenBack = { };
        long reported, unreportedBytes;
        /// <summary>When its join was first sent.</summary>
        double? joinSentAt;

        public ChannelState(long channel, string actor, bool subscribe)
        {
            Channel = channel;
            this.actor = actor;
            this.subscribe = subscribe;
        }

        /// <summary>Null until the actor has admitted the channel.</summary>
        public long? Binding { get; set; }
        /// <summary>For how long doors say that its join has waited.</summary>
        public long JoinWaitedMs { get; set; }
        public long Ack { get; private set; }
        public long Received { get; private set; }
        /// <summary>The first of the unacknowledged messages, which went out on the present connection.</summary>
        public Amount InFlight { get; private set; }
        /// <summary>The most messages in flight that the door has asked for.</summary>
        public long Window { get; set; } = long.MaxValue;
        /// <summary>While the actor may still deliver to the connection before: the last message sent on that.</summary>
        public long? Overlap { get; set; }
        /// <summary>The last message that went out on the present connection, or that needn't.</summary>
        public long LastSent => Ack + InFlight.Messages;
        public long LastSeq => Ack + unacknowledged.Count;
        public bool HasUnreported => Received > reported;

        /// <summary>Whether the door owes this channel a frame.</summary>
        public bool IsExpecting =>
            Binding == null || leaving != Leaving.No || unacknowledged.Count > 0 || unanswered.Count > 0;

        /// <summary>Whether the acknowledgement shouldn't wait for a message to carry it.</summary>
        public bool IsAckUrgent => Received - reported >= AckDeliveries || unreportedBytes >= AckBytes;

        /// <summary>The first frame on a new connection. All that is unacknowledged goes out again after it.</summary>
        public ClientFrame Open(bool overlaps)
        {
            Overlap = overlaps && Binding != null ? LastSent : (long?)null;
            InFlight = new Amount();
            Window = long.MaxValue;
            if (leaving == Leaving.Sent) leaving = Leaving.Wanted;
            isRepeat = isOpened;
            isOpened = true;
            if (Binding == null) return Join();
            return new ClientFrame.Resume
            {
                Channel = Channel, Actor = actor, Binding = Binding.Value, Ack = Ack, Received = Report(),
            };
        }

        public ClientFrame Join() => new ClientFrame.Join { Channel = Channel, Actor = actor, Subscribe = subscribe };

        /// <summary>Notes that its join goes out now, and returns that frame's Repeat.</summary>
        public long? DateJoin(double now)
        {
            if (!isRepeat || joinSentAt == null) joinSentAt = now;
            return isRepeat ? Math.Max(0, (long)(now - joinSentAt.Value) - JoinWaitedMs) : (long?)null;
        }

        /// <summary>Numbers a message and keeps it, unless the channel is being left.</summary>
        public bool Push(ClientFrame.Message message)
        {
            if (leaving != Leaving.No) return false;
            message.Channel = Channel;
            message.Seq = LastSeq + 1;
            unacknowledged.Add(message.Seq, message);
            if (message is ClientFrame.Ask) unanswered.Add(message.Seq);
            return true;
        }

        public void Leave()
        {
            if (leaving == Leaving.No) leaving = Leaving.Wanted;
        }

        /// <summary>What the next frame would take of the window, if there is one to send.</summary>
        public Amount? NextAmount()
        {
            if (Binding == null) return null;
            if (NextMessage != null) return Amount.Of(NextMessage);
            // The actor drops what a client that leaves hasn't read, answers and failures included.
            var isOwedNothing = unanswered.Count == 0 && unacknowledged.Count == 0;
            return leaving == Leaving.Wanted && isOwedNothing ? new Amount() : (Amount?)null;
        }

        /// <summary>The frame that <see cref="NextAmount"/> announced.</summary>
        public ClientFrame NextFrame()
        {
            var message = NextMessage;
            if (message == null)
            {
                leaving = Leaving.Sent;
                return new ClientFrame.Leave { Channel = Channel };
            }
            InFlight = InFlight.Plus(Amount.Of(message));
            message.Received = Report();
            return message;
        }

        /// <summary>After a resume, this may cover messages that haven't been sent again yet.</summary>
        public void Acknowledge(long ack)
        {
            while (Ack < ack)
            {
                Ack++;
                if (InFlight.Messages > 0) InFlight = InFlight.Plus(Amount.Of(unacknowledged[Ack]), -1);
                unacknowledged.Remove(Ack);
            }
        }

        /// <summary>Counts the next delivery. Returns whether it is for an ask that has had its answer.</summary>
        public bool Receive(DoorFrame.Delivery delivery)
        {
            Received++;
            unreportedBytes += delivery.Bytes;
            if (delivery is DoorFrame.Rewound rewound) NoteRewind(rewound.Ran);
            if (!(delivery is DoorFrame.Outcome outcome) || unanswered.Remove(outcome.To)) return false;
            // A tell that a rewind kept has failed before it, if at all. A late answer may be taken back.
            return outcome is DoorFrame.Answer || outcome.To <= kept || takenBack.Contains(outcome.To);
        }

        /// <summary>Counts the deliveries that newer ones have replaced.</summary>
        public void Skip(long seq) => Received = Math.Max(Received, seq);

        public ClientFrame AckFrame() => new ClientFrame.BareAck { Channel = Channel, Received = Report() };

        ClientFrame.Message NextMessage =>
            unacknowledged.TryGetValue(LastSent + 1, out var message) ? message : null;

        /// <summary>Nothing is sent again here. The door has what is unacknowledged, and a new one gets it by Open.</summary>
        void NoteRewind(long ran)
        {
            kept = ran;
            takenBack = unacknowledged.Values.OfType<ClientFrame.Ask>().Select(ask => ask.Seq).Except(unanswered).ToArray();
        }

        long Report()
        {
            unreportedBytes = 0;
            return reported = Received;
        }
    }
}
