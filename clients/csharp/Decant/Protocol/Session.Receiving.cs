using System;
using Decant.Wire;

namespace Decant.Protocol
{
    // What a session does with the frames that doors send.
    internal sealed partial class Session
    {
        /// <summary>How long deliveries wait for a message to carry their acknowledgement.</summary>
        const double AckDelayMs = 20000;

        /// <summary>A frame arrived. Those of a link that was hung up are ignored, and will come again.</summary>
        public void HandleFrame(double now, long link, DoorFrame frame)
        {
            if (current?.Link == link) HandleOnConnection(now, frame);
            else if (dialer.IsDialling(link)) HandleGreeting(now, link, frame);
        }

        void HandleGreeting(double now, long link, DoorFrame frame)
        {
            // A refused handover leaves the old connection, which still works.
            var error = current == null ? frame as DoorFrame.Error : null;
            if (frame is DoorFrame.Welcome welcome) Connect(now, link, welcome);
            else if (error != null && IsFinal(error)) Fail(error.Code, error.Reason);
            else HangUp(now, link);
        }

        void Connect(double now, long link, DoorFrame.Welcome welcome)
        {
            var cause = NextCause;
            dialer.Succeed(link);
            dialer.Offer(welcome.Doors);
            HangUpAll();
            wasConnected = true;
            current = new Connection { Link = link, OpenedAt = now, Heartbeat = new Heartbeat(now, timing) };
            if (tokenIsNew) Write(new ClientFrame.Renew { Token = token });
            channels.OpenAll(welcome.Window).ForEach(Write);
            Events.Enqueue(new SessionEvent.Connected { Link = link, Node = welcome.Node, Cause = cause });
        }

        void HandleOnConnection(double now, DoorFrame frame)
        {
            current.Heartbeat.Hear(now);
            if (frame is DoorFrame.OfChannel ofChannel) HandleOnChannel(now, ofChannel);
            else if (frame is DoorFrame.Notice notice) Events.Enqueue(new SessionEvent.Noticed { Notice = notice });
            else if (frame is DoorFrame.Handover handover) StartHandover(now, handover);
            else if (frame is DoorFrame.Pong) silences = channels.IsExpecting ? silences : 0;
            else if (frame is DoorFrame.Error error && IsFinal(error)) Fail(error.Code, error.Reason);
            else HangUp(now, current.Link);
        }

        void StartHandover(double now, DoorFrame.Handover handover)
        {
            if (handover.Doors.Length == 0) return;
            pass = handover.Pass;
            dialer.Offer(handover.Doors);
            if (dialer.Deadline == Never) dialer.Start(now);
            Dial(now);
        }

        void HandleOnChannel(double now, DoorFrame.OfChannel frame)
        {
            var state = channels.Find(frame.Channel);
            if (state == null) return;
            if (frame is DoorFrame.Acknowledging acknowledging) Advance(now, state, acknowledging);
            else if (frame is DoorFrame.Skip skip) channels.Change(state, () => state.Skip(skip.Seq));
            else if (frame is DoorFrame.Joined joined && state.Binding == null)
            {
                channels.Change(state, () => state.Binding = joined.Binding);
                Events.Enqueue(new SessionEvent.Joined { Channel = state.Channel });
            }
        }

        void Advance(double now, ChannelState state, DoorFrame.Acknowledging frame)
        {
            var delivery = frame as DoorFrame.Delivery;
            var isGap = delivery != null && delivery.Seq > state.Received + 1;
            if (isGap || frame.Ack > state.LastSeq)
            {
                HangUp(now, current.Link);
                return;
            }
            if (delivery != null && delivery.Seq > state.Received) Deliver(now, state, delivery);
            if (frame.Ack > state.Ack)
            {
                channels.Change(state, () => state.Acknowledge(frame.Ack));
                silences = 0;
                Events.Enqueue(new SessionEvent.Acked { Channel = state.Channel, Ack = frame.Ack });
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
            channels.Change(state, () => state.Receive(delivery));
            if (state.IsAckUrgent) Write(channels.Update(state, state.AckFrame));
            else ackAt = Math.Min(ackAt, now + AckDelayMs);
            silences = 0;
            Events.Enqueue(new SessionEvent.Delivered { Channel = state.Channel, Delivery = delivery });
        }

        /// <summary>Whether the same frames would be refused again on a new connection.</summary>
        static bool IsFinal(DoorFrame.Error error) =>
            error.Code == Code.Denied || error.Code == Code.Malformed || error.Code == Code.TooLarge;
    }
}
