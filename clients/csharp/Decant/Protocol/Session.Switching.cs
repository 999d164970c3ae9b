using System;
using Decant.Wire;

namespace Decant.Protocol
{
    // Going on over a new connection, while the old one may still be there.
    //
    // Beside a silent connection the new one is a spare at first. It only asks the cluster about the silent one's
    // node, and is dropped if that speaks. After a handover the two overlap: both carry messages and are
    // read, until the actors deliver to the new one.
    internal sealed partial class Session
    {
        /// <summary>A connection that has been silent this long is replaced, unless bytes flow to it.</summary>
        const double LongestSilenceMs = 45000;
        const double ShortestProbeGapMs = 500;
        /// <summary>The most times that the patience doubles.</summary>
        const int MaxSilences = 5;

        sealed class Spare
        {
            public long Link;
            public DoorFrame.Welcome Welcome;
            public double Since, ProbeAt, SwitchAt;
            /// <summary>How long the silent connection has to speak, once its node has written to it.</summary>
            public double TimeToSpeakMs;
        }

        /// <summary>A dial that has been welcomed, and the number of the token that it has to accept before it is used.</summary>
        sealed class CatchingUp
        {
            public long Link;
            public DoorFrame.Welcome Welcome;
            public long Token;
        }

        /// <summary>
        /// Whether the game answers Expiring with a new token. It is then asked for one before a denied hello ends the session.
        /// </summary>
        public bool Renews;


        Spare spare;
        CatchingUp catchingUp;
        /// <summary>The connection that a handover has left, or null.</summary>
        long? overlapping;
        double overlapUntil;
        /// <summary>The room that its window had left, less what has been sent on it since.</summary>
        long overlapRoom;

        double SwitchingDeadline => Math.Min(
            spare == null ? Never : Math.Min(spare.ProbeAt, spare.SwitchAt), overlapping == null ? Never : overlapUntil);

        /// <summary>Whether there is no connection, or no more hope for it.</summary>
        bool IsLost(double now) => current == null || now >= (heartbeat.SilentSince ?? now) + LongestSilenceMs;

        void HandleGreeting(double now, long link, DoorFrame frame)
        {
            var error = frame as DoorFrame.Error;
            if (frame is DoorFrame.Busy busy) dialer.AvoidDoor(now, busy.Millis);
            if (error != null && error.Code == Code.Unavailable) tokens.NoteUnavailable();
            if (frame is DoorFrame.Welcome welcome) HandleWelcome(now, link, welcome);
            else if (error != null && IsFinal(error.Code)) HandleRefusal(now, link, error.Code, error.Reason);
            else HangUp(now, link);
        }

        void HandleRefusal(double now, long link, Code code, string reason)
        {
            if (tokens.NoteRefusedHello()) ReportRefusedToken(code, reason);
            // While the old connection may work, a refusal ends only the new one.
            if (tokens.HasAnother || AwaitsFetch(now, code) || !IsLost(now)) HangUp(now, link);
            else Fail(code, reason);
        }

        /// <summary>
        /// Whether the game may yet bring a token in place of a refused one. It is asked for one, since no reminder comes
        /// when a provider withdraws a key.
        /// </summary>
        bool AwaitsFetch(double now, Code code)
        {
            if (Renews && wasConnected && code == Code.Denied && tokens.BeginFetch(now))
                Events.Enqueue(new SessionEvent.Noticed { Notice = new DoorFrame.Expiring() });
            return tokens.IsFetching(now);
        }

        /// <summary>If a lost connection may have accepted the token in time, it goes on trial.</summary>
        void HandleExpiredHello(double now, string reason)
        {
            if (catchingUp.Token != tokens.InForce) HandleRefusal(now, catchingUp.Link, Code.Denied, reason);
            else
            {
                tokens.NoteCaughtUp(catchingUp.Token);
                HandleWelcome(now, catchingUp.Link, catchingUp.Welcome);
            }
        }

        void HandleCatchingUp(double now, DoorFrame frame)
        {
            if (frame is DoorFrame.Renewed renewed && tokens.NoteCaughtUp(catchingUp.Token))
                Events.Enqueue(new SessionEvent.Noticed { Notice = renewed });
            if (frame is DoorFrame.Renewed) HandleWelcome(now, catchingUp.Link, catchingUp.Welcome);
            else if (frame is DoorFrame.RenewFailed expiry && expiry.Code == Code.Expired) HandleExpiredHello(now, expiry.Reason);
            else if (frame is DoorFrame.Expiring expiring && tokens.IsOfDial(catchingUp.Token))
                Events.Enqueue(new SessionEvent.Noticed { Notice = expiring });
            else if (frame is DoorFrame.RenewFailed refusal && IsFinal(refusal.Code) && tokens.IsOfDial(catchingUp.Token))
                HandleRefusal(now, catchingUp.Link, refusal.Code, refusal.Reason);
            else if (frame is DoorFrame.Moved moved) catchingUp.Welcome.Node = moved.Node;
            else if (!(frame is DoorFrame.Expiring || frame is DoorFrame.Behind)) HangUp(now, catchingUp.Link);
        }

        /// <summary>
        /// No message may run with older claims than one before it. So a connection that lacks the token in force is used
        /// only once it has accepted that. So is one whose hello had a new token, which only a renewal holds against the one
        /// before. Returns whether it has to.
        /// </summary>
        bool CatchUp(double now, long link, DoorFrame.Welcome welcome)
        {
            var token = tokens.LackingAtDial();
            if (token == null) return false;
            var before = tokens.PredecessorAtDial;
            if (before != null) frames.Add(new Addressed { Link = link, Frame = new ClientFrame.Recall { Token = before.Text } });
            frames.Add(new Addressed { Link = link, Frame = new ClientFrame.Renew { Token = token.Text } });
            catchingUp = new CatchingUp { Link = link, Welcome = welcome, Token = token.Number };
            dialer.ExpectAnswer(now);
            return true;
        }

        void HandleWelcome(double now, long link, DoorFrame.Welcome welcome)
        {
            catchingUp = null;
            if (CatchUp(now, link, welcome)) return;
            var tookMs = dialer.NoteWelcome(now);
            if (current == null || MustHandOver || heartbeat.SilentSince == null)
            {
                Switch(now, link, welcome, MustHandOver ? Cause.Handover : NextCause);
                return;
            }
            var earliest = now + timing.Patience.TotalMilliseconds * 2;
            spare = new Spare
            {
                Link = link, Welcome = welcome, Since = now, ProbeAt = now,
                SwitchAt = Math.Max(heartbeat.SilentSince.Value + LongestSilenceMs, earliest),
                // The silent connection gets three times the patience in all. A path that held the dial up may hold it up too.
                TimeToSpeakMs = PatienceMs(now) * 3 - WaitBeforeDialMs(now) + tookMs * 2,
            };
            TendSpare(now);
        }

        void HandleAtSpare(double now, DoorFrame frame)
        {
            if (frame is DoorFrame.Gone) SwitchToSpare(now);
            else if (frame is DoorFrame.Alive)
            {
                dialer.NoteAnswer();
                spare.ProbeAt = Never;
                spare.SwitchAt = Math.Min(spare.SwitchAt, now + spare.TimeToSpeakMs);
            }
            else if (frame is DoorFrame.Pong)
            {
                dialer.NoteAnswer();
                spare.ProbeAt = now + Math.Max(ShortestProbeGapMs, (now - spare.Since) / 2);
            }
            else if (frame is DoorFrame.Flowing)
            {
                dialer.NoteAnswer();
                spare.Since = now;
                spare.ProbeAt = now + ShortestProbeGapMs;
                spare.SwitchAt = now + LongestSilenceMs;
            }
            else if (frame is DoorFrame.Behind behind) dialer.ExpectAnswer(now + behind.Seconds * 1000);
            else if (frame is DoorFrame.Moved moved) spare.Welcome.Node = moved.Node;
            else if (frame is DoorFrame.Expiring expiring) Events.Enqueue(new SessionEvent.Noticed { Notice = expiring });
            // So a spare never holds up a drain.
            else HangUp(now, spare.Link);
        }

        void TendSpare(double now)
        {
            if (spare == null) return;
            if (spare.SwitchAt <= now)
            {
                silences = Math.Min(silences + 1, MaxSilences);
                SwitchToSpare(now);
            }
            else if (spare.ProbeAt <= now)
            {
                spare.ProbeAt = Never;
                frames.Add(new Addressed { Link = spare.Link, Frame = new ClientFrame.Probe { Node = current.Node } });
                dialer.ExpectAnswer(now);
            }
        }

        void SwitchToSpare(double now)
        {
            Close(current?.Link);
            if (current != null) Events.Enqueue(new SessionEvent.Disconnected { Link = current.Link, Silent = true });
            current = null;
            var taken = spare;
            spare = null;
            if (!CatchUp(now, taken.Link, taken.Welcome)) Switch(now, taken.Link, taken.Welcome, Cause.Resume);
        }

        void Switch(double now, long link, DoorFrame.Welcome welcome, Cause cause)
        {
            spare = null;
            dialer.Succeed();
            dialer.Offer(welcome.Doors);
            EndOverlap();
            overlapping = current?.Link;
            // An actor that can't be reached must not keep the old node from leaving.
            overlapUntil = now + timing.Dial.TotalMilliseconds;
            current = new Connection { Link = link, Node = welcome.Node, OpenedAt = now };
            wasConnected = true;
            heartbeat.Restart(now);
            overlapRoom = tokens.CurrentHasNewest ? channels.FreeRoom : 0;
            channels.Window = welcome.Window;
            OpenChannels();
            if (!channels.HasOverlap) EndOverlap();
            Events.Enqueue(new SessionEvent.Connected { Link = link, Node = welcome.Node, Cause = cause });
        }

        /// <summary>Whatever is ignored here comes again on the new connection.</summary>
        void HandleOverlapping(double now, long link, DoorFrame frame)
        {
            if (!(frame is DoorFrame.Delivery || frame is DoorFrame.BareAck || frame is DoorFrame.Skip)) return;
            var ofChannel = (DoorFrame.OfChannel)frame;
            var state = channels.Find(ofChannel.Channel);
            // The new door would take a message that it has never seen for a gap.
            if (state != null && state.Overlaps) HandleOnChannel(now, link, ofChannel, state.LastSent);
        }

        /// <summary>Queues a message for the old connection too, if its actor may still deliver there.</summary>
        void RepeatOnOverlapping(ClientFrame.Message message)
        {
            var state = overlapping == null ? null : channels.Find(message.Channel);
            if (state == null || !state.Overlaps || state.LastSentBefore + 1 != message.Seq || message.Cost > overlapRoom) return;
            state.LastSentBefore++;
            overlapRoom -= message.Cost;
            // It acknowledges nothing, or the actor might forget what the new door has yet to get.
            frames.Add(new Addressed { Link = overlapping.Value, Frame = message.WithoutReceived() });
        }

        void EndOverlap()
        {
            Close(overlapping);
            overlapping = null;
        }

        void DropDial()
        {
            Close(dialer.Link);
            dialer.Stop();
            spare = null;
        }
    }
}
