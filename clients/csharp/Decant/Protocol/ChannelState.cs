using System;
using System.Collections.Generic;
using System.Linq;
using Decant.Wire;

namespace Decant.Protocol
{
    /// <summary>One channel's counters and unacknowledged messages.</summary>
    internal sealed class ChannelState
    {
        /// <summary>Deliveries are acknowledged at once after this many, or this many bytes.</summary>
        const int AckDeliveries = 64, AckBytes = 8 << 10;

        enum Leaving { No, Wanted, Sent }

        public readonly long Channel;
        readonly string actor;
        readonly bool subscribe;
        /// <summary>Whether a connection before the present one has carried its join with a stamp.</summary>
        bool isRepeat;
        /// <summary>By their numbers, which run from the one after Ack to LastSeq.</summary>
        readonly Dictionary<long, ClientFrame.Message> unacknowledged = new Dictionary<long, ClientFrame.Message>();
        /// <summary>The room that each took of the window, of those that went out on the present connection.</summary>
        readonly Queue<int> sent = new Queue<int>();
        /// <summary>The last message for which that connection was asked for credit, and the last for which it gave some.</summary>
        long wanted, credited;
        /// <summary>The room of messages that are acknowledged, perhaps only by the connection before.</summary>
        long toFree;
        Leaving leaving;
        /// <summary>The asks that have no answer yet. An actor may answer them in any order.</summary>
        readonly HashSet<long> unanswered = new HashSet<long>();
        /// <summary>The last message that the last rewind kept.</summary>
        long kept;
        /// <summary>The later asks that had their answers by then.</summary>
        long[] takenBack = { };
        long reported, unreportedBytes;

        public ChannelState(long channel, string actor, bool subscribe)
        {
            Channel = channel;
            this.actor = actor;
            this.subscribe = subscribe;
        }

        /// <summary>Null until the actor has admitted the channel.</summary>
        public long? Binding { get; set; }
        /// <summary>
        /// The cluster's time before which no door can have passed its join on, plus the waits that doors have reported.
        /// It is 0 while none can have.
        /// </summary>
        public long Stamp { get; set; }
        /// <summary>If it is watched, the version of its view that the application has, or 0.</summary>
        public long? View { get; set; }
        public long Ack { get; private set; }
        public long Received { get; private set; }
        /// <summary>The room that its messages take in the present connection's window.</summary>
        public long InWindow { get; private set; }
        /// <summary>Whether the actor may still deliver to the connection before.</summary>
        public bool Overlaps { get; set; }
        /// <summary>The last message that went out on that one.</summary>
        public long LastSentBefore { get; set; }
        /// <summary>The last message that went out on the present connection, or that needn't.</summary>
        public long LastSent => Ack + sent.Count;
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
            LastSentBefore = LastSent;
            Overlaps = overlaps && Binding != null;
            sent.Clear();
            InWindow = toFree = wanted = credited = 0;
            if (leaving == Leaving.Sent) leaving = Leaving.Wanted;
            isRepeat = Stamp > 0;
            if (Binding == null) return Join();
            return new ClientFrame.Resume
            {
                Channel = Channel, Actor = actor, Binding = Binding.Value, Ack = Ack, Received = Report(),
            };
        }

        public ClientFrame Join() => new ClientFrame.Join { Channel = Channel, Actor = actor, Subscribe = subscribe, Stamp = 0 };

        /// <summary>Notes that its join goes out behind this clock, or 0, and writes its age into the frame.</summary>
        public void StampJoin(ClientFrame.Join join, long clock)
        {
            if (isRepeat) join.Repeat = 0;
            else Stamp = Math.Max(Stamp, clock);
            join.Stamp = Stamp;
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

        public void Credit(long upto) => credited = Math.Max(credited, upto);

        /// <summary>Whether it has a message or a leave that the present connection hasn't had.</summary>
        public bool HasUnsent => Binding != null
            && (LastSent < LastSeq || (leaving == Leaving.Wanted && unacknowledged.Count == 0));

        /// <summary>
        /// The room that its next frame needs in the connection's window. It is null if there is no such frame, or if the
        /// channel would then have over half of the window, and so could block the others.
        /// </summary>
        public int? RoomNeeded(long window)
        {
            var cost = LastSent < credited ? 0 : NextMessage?.Cost ?? 0;
            return HasUnsent && InWindow + cost <= window / 2 ? cost : (int?)null;
        }

        /// <summary>
        /// Asks for credit for the next message, and for those behind it up to this cost in all. It gives null until all
        /// that it has asked for is sent.
        /// </summary>
        public ClientFrame Want(long most)
        {
            if (LastSent < wanted || NextMessage == null) return null;
            long bytes = NextMessage.Cost;
            for (wanted = LastSent + 1; wanted < LastSeq && bytes + unacknowledged[wanted + 1].Cost <= most;)
                bytes += unacknowledged[++wanted].Cost;
            return new ClientFrame.Want { Channel = Channel, Upto = wanted, Bytes = bytes };
        }

        /// <summary>The frame for which <see cref="RoomNeeded"/> has named this room.</summary>
        public ClientFrame NextFrame(int room)
        {
            var message = NextMessage;
            if (message == null)
            {
                leaving = Leaving.Sent;
                // The actor drops what a client that leaves hasn't read, answers and failures included.
                if (unanswered.Count > 0) return new ClientFrame.Finish { Channel = Channel, Received = Report() };
                return new ClientFrame.Leave { Channel = Channel };
            }
            if (message.Traceparent != null)
            {
                var trace = new ClientFrame.Trace { Channel = Channel, Parent = message.Traceparent };
                message.Traceparent = null;
                return trace;
            }
            sent.Enqueue(room);
            InWindow += room;
            message.Received = Report();
            return message;
        }

        /// <summary>After a resume, this may cover messages that haven't been sent again yet.</summary>
        public void Acknowledge(long ack)
        {
            while (Ack < ack)
            {
                Ack++;
                if (sent.Count > 0) toFree += sent.Dequeue();
                unacknowledged.Remove(Ack);
            }
            if (!Overlaps) EndOverlap();
        }

        /// <summary>The door knows of all acknowledgements, so the room of their messages is free.</summary>
        public void EndOverlap()
        {
            Overlaps = false;
            InWindow -= toFree;
            toFree = 0;
        }

        /// <summary>Counts the next delivery. Returns whether it is for an ask that has had its answer.</summary>
        public bool Receive(DoorFrame.Delivery delivery)
        {
            Received++;
            unreportedBytes += delivery.Bytes;
            if (delivery is DoorFrame.Rewound rewound) NoteRewind(rewound.Ran);
            if (!(delivery is DoorFrame.Outcome outcome)) return false;
            if (unanswered.Remove(outcome.To))
            {
                if (leaving == Leaving.Sent) leaving = Leaving.Wanted;
                return false;
            }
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
