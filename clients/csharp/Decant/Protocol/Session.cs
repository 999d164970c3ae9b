using System;
using System.Collections.Generic;
using Decant.Wire;

namespace Decant.Protocol
{
    /// <summary>A frame, and the link to write it to.</summary>
    internal struct Addressed
    {
        public long Link;
        public ClientFrame Frame;
    }

    /// <summary>
    /// One client's channels, kept whole across any number of connections. It has no IO or clock of its own, and
    /// times are in milliseconds. It mirrors crates/client/src/session, and passes the same conformance scripts.
    /// </summary>
    internal sealed partial class Session
    {
        public const double Never = double.PositiveInfinity;
        /// <summary>The most bytes that a message's name and body may have together.</summary>
        public const int MaxSendBytes = ClientFrame.MaxMessageBytes - 64;

        /// <summary>What each channel may have delivered and unconfirmed.</summary>
        const int ReceiveWindow = 4 << 20;
        /// <summary>A connection that lasts less than this counts as a failed dial, so that retries back off.</summary>
        const double StableMs = 1000;
        /// <summary>A join gets no stamp from an older clock, which would use up the time in which it may be repeated.</summary>
        const double ClockLastsMs = 30000;

        sealed class LastClock
        {
            public long Link, Millis;
            public double CameAt;
        }

        sealed class Connection
        {
            public long Link;
            public double OpenedAt;
            public string Node;
            /// <summary>When its door last asked for a handover.</summary>
            public double AskedAt = Never;
            /// <summary>Whether its door has said that the token has expired, so that it may be on trial.</summary>
            public bool HadExpiredToken;
        }

        public readonly Queue<SessionEvent> Events = new Queue<SessionEvent>();

        readonly string name;
        readonly Timing timing;
        readonly Dialer dialer;
        readonly SignOfLife signOfLife = new SignOfLife();
        readonly Heartbeat heartbeat;
        readonly Channels channels = new Channels();
        /// <summary>Frames that don't count against the window.</summary>
        readonly List<Addressed> frames = new List<Addressed>();
        readonly Tokens tokens;
        Connection current;
        bool wasConnected, failed;
        /// <summary>
        /// Connections to live nodes that were replaced as silent since the last progress. A proxy can hold a large
        /// message for long without the node's knowing, so each doubles the patience.
        /// </summary>
        int silences;
        double ackAt = Never;
        /// <summary>It stamps only the joins on its own link, whose door still had them then.</summary>
        LastClock clock;

        /// <summary>No other session of the token's subject may have this name.</summary>
        public Session(double now, string name, Config config, Random random)
        {
            this.name = name;
            tokens = new Tokens(config.Token);
            timing = config.Timing;
            dialer = new Dialer(config.Doors, timing.Dial.TotalMilliseconds, random);
            heartbeat = new Heartbeat(timing);
            dialer.Start(now);
            Dial(now);
        }

        /// <summary>When to call <see cref="HandleTimeout"/>.</summary>
        public double Deadline => current == null
            ? dialer.Deadline
            : Math.Min(Math.Min(dialer.Deadline, heartbeat.Deadline), Math.Min(ackAt, SwitchingDeadline));

        /// <summary>When the last door that has refused the login as overloaded may be tried again.</summary>
        public double? BusyUntil => dialer.BusyUntil;

        bool MustHandOver => current != null && current.AskedAt != Never;

        /// <summary>What a connection that is dialled now would be for.</summary>
        Cause NextCause =>
            MustHandOver && heartbeat.SilentSince == null ? Cause.Handover : wasConnected ? Cause.Resume : Cause.First;

        /// <summary>Opens a channel. Messages may be sent on it at once.</summary>
        public long Join(string actor, bool subscribe)
        {
            var state = channels.Add(actor, subscribe);
            if (current != null) Write(channels.Update(state, () => state.Open(overlaps: false)));
            return state.Channel;
        }

        /// <summary>Queues a message, and returns its number.</summary>
        /// <exception cref="DecantException">It is too large, or its channel is closed.</exception>
        public long Send(long channel, ClientFrame.Message message)
        {
            if (message.Bytes > MaxSendBytes)
                throw new DecantException(Scope.Message, Code.TooLarge, $"a message may have {MaxSendBytes} bytes");
            var state = channels.Find(channel);
            if (failed || state == null || !channels.Update(state, () => state.Push(message)))
                throw new DecantException(Scope.Message, Code.Left, "the channel is being closed");
            return message.Seq;
        }

        /// <summary>Closes a channel once all that was sent on it has run.</summary>
        public void Leave(long channel)
        {
            var state = channels.Find(channel);
            if (state != null) channels.Change(state, state.Leave);
        }

        /// <summary>Ends the session at once.</summary>
        public void Fail(Code code, string reason)
        {
            if (failed) return;
            EndOverlap();
            Close(current?.Link);
            current = null;
            DropDial();
            failed = true;
            Events.Enqueue(new SessionEvent.Failed { Code = code, Reason = reason });
        }

        public void HandleOpened(double now, long link)
        {
            if (dialer.Link != link) return;
            dialer.ExpectAnswer(now);
            var token = tokens.ForHello(MustHandOver && !IsLost(now));
            // A door that refuses new logins must not take a second try for a resume.
            var hello = new ClientFrame.Hello { Token = token, Session = name, Epoch = wasConnected ? link : 1, Window = ReceiveWindow, Clock = true };
            frames.Add(new Addressed { Link = link, Frame = hello });
        }

        /// <summary>A dial failed, or a socket broke or was closed.</summary>
        public void HandleBroken(double now, long link)
        {
            frames.RemoveAll(frame => frame.Link == link);
            if (overlapping == link) overlapping = null;
            if (dialer.Link == link)
            {
                spare = null;
                dialer.Fail(now);
            }
            if (current?.Link != link) return;
            var wasStable = now >= current.OpenedAt + StableMs;
            var wasHandingOver = MustHandOver;
            current = null;
            EndOverlap();
            Events.Enqueue(new SessionEvent.Disconnected { Link = link, Silent = false });
            // A handover may take its time only while the old connection works. A resume has other doors to try.
            if (wasHandingOver && dialer.IsStuck(now, 1.0 / 3)) DropDial();
            if (spare != null) SwitchToSpare(now);
            else if (wasStable) dialer.Start(now);
            else dialer.Retry(now);
            Dial(now);
        }

        /// <summary>Does what is due: acknowledges, pings, dials, or changes connection.</summary>
        public void HandleTimeout(double now)
        {
            if (current != null)
            {
                if (ackAt <= now) channels.AcknowledgeAll().ForEach(Write);
                var verdict = heartbeat.Check(now, WaitBeforeDialMs(now));
                if (verdict == Verdict.Ping) Write(new ClientFrame.Ping { Heartbeat = heartbeat.IntervalMs });
                if (verdict == Verdict.Silent && MustHandOver && dialer.IsStuck(now, 1)) DropDial();
                if (verdict == Verdict.Silent) dialer.Start(now);
            }
            if (overlapUntil <= now) EndOverlap();
            if (dialer.Link != null && dialer.Deadline <= now) HangUp(now, dialer.Link.Value);
            TendSpare(now);
            Dial(now);
        }

        /// <summary>Moves the frames to write now into <paramref name="output"/>.</summary>
        public void TakeFrames(double now, List<Addressed> output)
        {
            if (current != null)
            {
                for (ClientFrame next; (next = channels.NextFrame()) != null;)
                {
                    Write(next);
                    if (next is ClientFrame.Message message) RepeatOnOverlapping(message);
                }
                if (signOfLife.IsDue && !HasFramesFor(current.Link)) Write(new ClientFrame.Ping());
                if (HasFramesFor(current.Link)) signOfLife.Give(now);
                heartbeat.Expect(now, channels.IsExpecting);
            }
            if (!channels.HasUnreported) ackAt = Never;
            foreach (var next in frames)
            {
                if (!(next.Frame is ClientFrame.Join join)) continue;
                var isFresh = clock?.Link == next.Link && now <= clock.CameAt + ClockLastsMs;
                channels.Find(join.Channel)?.StampJoin(join, isFresh ? clock.Millis : 0);
            }
            output.AddRange(frames);
            frames.Clear();
        }

        bool HasFramesFor(long link)
        {
            foreach (var next in frames)
            {
                if (next.Link == link) return true;
            }
            return false;
        }

        /// <summary>Time seems to have passed that the monotonic clock leaves out, as when the device has slept.</summary>
        public void HandleSleep() => clock = null;

        /// <summary>Without a connection nothing is kept, since the next starts every channel afresh.</summary>
        void Write(ClientFrame frame)
        {
            if (current != null) frames.Add(new Addressed { Link = current.Link, Frame = frame });
        }

        void ReportRefusedToken(Code code, string reason) =>
            Events.Enqueue(new SessionEvent.Noticed { Notice = new DoorFrame.RenewFailed { Code = code, Reason = reason } });

        /// <summary>How long the door may take to answer a ping, by what it has lately taken.</summary>
        double PatienceMs(double now) =>
            Math.Max(timing.Patience.TotalMilliseconds * (1 << silences), heartbeat.SlownessMs(now) * 2);

        /// <summary>
        /// How long a ping stays unanswered before the cluster is asked. Only that tells a slow node from one that has
        /// died since, so slow answers at most double it.
        /// </summary>
        double WaitBeforeDialMs(double now) => Math.Min(PatienceMs(now), timing.Patience.TotalMilliseconds * 2);

        void Dial(double now)
        {
            var dial = dialer.Dial(now, NextCause, heartbeat.SlownessMs(now));
            if (dial != null) Events.Enqueue(dial);
        }

        void HangUp(double now, long link)
        {
            Close(link);
            HandleBroken(now, link);
        }

        void Close(long? link)
        {
            if (link == null) return;
            frames.RemoveAll(frame => frame.Link == link);
            Events.Enqueue(new SessionEvent.Hangup { Link = link.Value });
        }
    }
}
