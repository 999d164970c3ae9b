using System;
using Decant.Wire;

namespace Decant.Protocol
{
    // What a session does with the frames that doors send.
    internal sealed partial class Session
    {
        /// <summary>How long deliveries wait for a message to carry their acknowledgement.</summary>
        const double AckDelayMs = 20000;
        /// <summary>A node that wants a handover asks again well within this time.</summary>
        const double HandoverMs = 60000;

        /// <summary>A frame arrived. Those of a link that was hung up are ignored, and will come again.</summary>
        public void HandleFrame(double now, long link, DoorFrame frame)
        {
            frame = Assemble(now, link, frame);
            if (frame == null) HangUp(now, link);
            else if (frame is DoorFrame.Clock told) clock = new LastClock { Link = link, Millis = told.Millis, CameAt = now };
            else if (current?.Link == link) HandleOnConnection(now, frame);
            else if (spare?.Link == link) HandleAtSpare(now, frame);
            else if (dialer.Link == link && catchingUp?.Link == link) HandleCatchingUp(now, frame);
            else if (dialer.Link == link) HandleGreeting(now, link, frame);
            else if (overlapping == link) HandleOverlapping(now, link, frame);
        }

        void HandleOnConnection(double now, DoorFrame frame)
        {
            if (frame is DoorFrame.Heartbeat && !heartbeat.HearHeartbeat()) return;
            if (now >= current.AskedAt + HandoverMs)
            {
                current.AskedAt = Never;
                DropDial();
            }
            if (heartbeat.SilentSince != null && !MustHandOver) DropDial();
            heartbeat.Hear(now);
            signOfLife.Hear(now, frame);
            // A resume brings small frames first, and then the large one that the last connection was given up for. So
            // only a connection that speaks after it would have been given up shows progress.
            if (now >= current.OpenedAt + timing.Patience.TotalMilliseconds * (3 << silences)) silences = 0;
            // This needs no timer, since a connection that works answers pings.
            if (tokens.TakeRetry(now)) SendToken();
            if (frame is DoorFrame.Piece || frame is DoorFrame.Heartbeat) return;
            if (frame is DoorFrame.Moved || frame is DoorFrame.Behind) heartbeat.HasHeartbeats = false;
            if (frame is DoorFrame.Moved moved) current.Node = moved.Node;
            NoteNewsOfTokens(now, frame);
            if (frame is DoorFrame.OfChannel ofChannel) HandleOnChannel(now, current.Link, ofChannel, long.MaxValue);
            else if (frame is DoorFrame.Notice notice) Events.Enqueue(new SessionEvent.Noticed { Notice = notice });
            else if (frame is DoorFrame.Handover handover) StartHandover(now, handover);
            else if (frame is DoorFrame.Pong) heartbeat.AwaitsPong = false;
            else if (frame is DoorFrame.Behind behind) heartbeat.BehindUntil = now + behind.Seconds * 1000;
            else if (frame is DoorFrame.Error error && IsFinal(error.Code) && !(current.HadExpiredToken && AwaitsFetch(now, error.Code)))
                Fail(error.Code, error.Reason);
            // Those three are late answers, from when this connection was the spare.
            else if (!(frame is DoorFrame.Gone || frame is DoorFrame.Alive || frame is DoorFrame.Flowing))
                HangUp(now, current.Link);
            if (!channels.HasOverlap) EndOverlap();
        }

        void NoteNewsOfTokens(double now, DoorFrame frame)
        {
            if (frame is DoorFrame.Expiring expiring) current.HadExpiredToken = expiring.Seconds == 0;
            else if (frame is DoorFrame.RenewFailed refusal) tokens.NoteRefusedRenewal(now, IsFinal(refusal.Code));
            else if (frame is DoorFrame.Joined || frame is DoorFrame.Resumed) tokens.EndFetch();
            else if (frame is DoorFrame.Renewed)
            {
                current.HadExpiredToken = false;
                tokens.NoteRenewed();
            }
        }

        void StartHandover(double now, DoorFrame.Handover handover)
        {
            if (handover.Doors.Length == 0) return;
            current.AskedAt = now;
            tokens.NotePass(handover.Pass);
            dialer.HandOverTo(handover.Doors);
            dialer.Start(now);
            Dial(now);
        }

        /// <summary>Messages after the one numbered <paramref name="most"/> are not taken for acknowledged.</summary>
        void HandleOnChannel(double now, long link, DoorFrame.OfChannel frame, long most)
        {
            var state = channels.Find(frame.Channel);
            if (state == null) return;
            if (frame is DoorFrame.Acknowledging acknowledging) Advance(now, link, state, acknowledging, most);
            else if (frame is DoorFrame.Skip skip) channels.Change(state, () => state.Skip(skip.Seq));
            else if (frame is DoorFrame.Credit credit) channels.Change(state, () => state.Credit(credit.Upto));
            else if (frame is DoorFrame.Resumed) channels.Change(state, state.EndOverlap);
            else if (frame is DoorFrame.Again && state.Binding == null) WriteOpening(state, state.Join());
            else if (frame is DoorFrame.View view) HandleView(state, view);
            else if (frame is DoorFrame.Stale stale) HandleStale(state, stale);
            else if (frame is DoorFrame.Joining joining) state.Stamp += joining.Waited;
            else if (frame is DoorFrame.Joined joined && state.Binding == null)
            {
                channels.Change(state, () => state.Binding = joined.Binding);
                Events.Enqueue(new SessionEvent.Joined { Channel = state.Channel });
            }
        }

        void Advance(double now, long link, ChannelState state, DoorFrame.Acknowledging frame, long most)
        {
            var delivery = frame as DoorFrame.Delivery;
            var isGap = delivery != null && delivery.Seq > state.Received + 1;
            if (isGap || frame.Ack > state.LastSeq)
            {
                HangUp(now, link);
                return;
            }
            if (delivery != null && delivery.Seq > state.Received) Deliver(now, state, delivery);
            var ack = Math.Min(frame.Ack, most);
            if (ack > state.Ack)
            {
                channels.Change(state, () => state.Acknowledge(ack));
                Events.Enqueue(new SessionEvent.Acked { Channel = state.Channel, Ack = ack });
            }
            if (frame is DoorFrame.Closed closed)
            {
                channels.Remove(state);
                Events.Enqueue(new SessionEvent.Closed
                {
                    Channel = state.Channel, Ack = state.Ack, Code = closed.Code, Reason = closed.Reason,
                });
            }
        }

        void Deliver(double now, ChannelState state, DoorFrame.Delivery delivery)
        {
            var again = channels.Update(state, () => state.Receive(delivery));
            if (state.IsAckUrgent) Write(channels.Update(state, state.AckFrame));
            else ackAt = Math.Min(ackAt, now + AckDelayMs);
            Events.Enqueue(new SessionEvent.Delivered { Channel = state.Channel, Delivery = delivery, Again = again });
        }

        /// <summary>Whether the same frames would be refused again on a new connection.</summary>
        static bool IsFinal(Code code) => code == Code.Denied || code == Code.Malformed || code == Code.TooLarge;
    }
}
