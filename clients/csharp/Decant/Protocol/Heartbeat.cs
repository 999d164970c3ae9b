using System;

namespace Decant.Protocol
{
    internal enum Verdict { Wait, Ping, Silent }

    /// <summary>
    /// Tells a silent connection from a quiet one, from a slow one, and from a stall of the game itself. A ping asks the
    /// door for heartbeats, which cost less than further pings. While they come, an idle client pings later and has less
    /// patience after that, so it gives a silent connection the same time in all.
    /// </summary>
    internal sealed class Heartbeat
    {
        /// <summary>A check that comes later than this shows that we were stalled, not the door.</summary>
        const double StallMs = 100;
        /// <summary>A game in the background may always be late, so a ping is excused only this often.</summary>
        const int MaxExtensions = 3;
        /// <summary>A slow answer to a ping is remembered this long.</summary>
        const double SlownessLastsMs = 30000;
        /// <summary>
        /// It is forgotten sooner once a connection speaks that has kept no ping waiting for the first of these during
        /// the second. One stall that is over must not delay leaving a node that dies.
        /// </summary>
        const double SlowMs = 750, QuickRunMs = 3000;
        /// <summary>
        /// The most that the first counts for, and the most that any does. In between it can double with each, so that
        /// dials back off from one silence to the next and don't feed an overload.
        /// </summary>
        const double FirstSlownessMs = 5000, MaxSlownessMs = 15000;

        /// <summary>The door has said that it may be silent until then.</summary>
        public double BehindUntil;
        /// <summary>A second ping would only wait behind the first.</summary>
        public bool AwaitsPong;
        /// <summary>Whether the door sends heartbeats.</summary>
        public bool HasHeartbeats;

        readonly Timing timing;
        double quietSince;
        bool expecting;
        /// <summary>Whether the shorter silence of a client that expects a frame applies.</summary>
        bool isHurried;
        /// <summary>Set until something is heard.</summary>
        double? pingedAt;
        /// <summary>When the answer is due, which is never again once the connection is silent.</summary>
        double due;
        int extensions;
        double slownessMs, slownessUntil, quickSince;

        public Heartbeat(Timing timing) => this.timing = timing;

        public double Deadline => pingedAt != null
            ? due
            : Math.Max(BehindUntil, quietSince + (isHurried ? timing.Busy : timing.Idle).TotalMilliseconds + PingDelayMs);

        /// <summary>The silence after which the door is to send a heartbeat.</summary>
        public long IntervalMs =>
            (long)Math.Min(timing.Idle.TotalMilliseconds + timing.Patience.TotalMilliseconds / 3, uint.MaxValue);

        /// <summary>How much later the ping goes out, because a heartbeat should come before it.</summary>
        double PingDelayMs => HasHeartbeats && !isHurried ? timing.Patience.TotalMilliseconds / 2 : 0;

        /// <summary>When the ping was due that a silent connection hasn't answered, or else null.</summary>
        public double? SilentSince => due == Session.Never ? pingedAt : null;

        /// <summary>How long the door has lately taken to answer a ping.</summary>
        public double SlownessMs(double now) => now < slownessUntil ? slownessMs : 0;

        /// <summary>Forgets all but the slowness, which may lie in a path that the next connection takes too.</summary>
        public void Restart(double now)
        {
            quietSince = quickSince = BehindUntil = now;
            expecting = isHurried = AwaitsPong = HasHeartbeats = false;
            pingedAt = null;
        }

        /// <summary>
        /// Returns whether this heartbeat ends a silence. It doesn't show that the door hears the client, so it stands for
        /// no frame that the door owes.
        /// </summary>
        public bool HearHeartbeat()
        {
            HasHeartbeats = true;
            return !expecting && !AwaitsPong;
        }

        public void Hear(double now)
        {
            if (pingedAt != null && (extensions == 0 || SilentSince != null))
            {
                var known = SlownessMs(now);
                var most = Math.Min(Math.Max(known * 2, FirstSlownessMs), MaxSlownessMs);
                var wait = Math.Min(now - pingedAt.Value, most);
                slownessMs = Math.Max(wait, known);
                if (wait * 2 >= known) slownessUntil = now + SlownessLastsMs;
                if (wait >= SlowMs) quickSince = now;
            }
            if (now >= quickSince + QuickRunMs) slownessMs = 0;
            quietSince = now;
            pingedAt = null;
        }

        /// <summary>
        /// Silence before a frame was owed says nothing about the door. But one that is nearly too long for a listener
        /// isn't begun anew.
        /// </summary>
        public void Expect(double now, bool isOwedAFrame)
        {
            if (isOwedAFrame && !isHurried && now + timing.Busy.TotalMilliseconds <= quietSince + timing.Idle.TotalMilliseconds)
            {
                quietSince = now;
                isHurried = true;
            }
            isHurried &= isOwedAFrame;
            expecting = isOwedAFrame;
        }

        public Verdict Check(double now, double patienceMs)
        {
            var lateness = now - Deadline;
            if (lateness < 0) return Verdict.Wait;
            if (pingedAt == null)
            {
                pingedAt = now;
                due = now + patienceMs - PingDelayMs;
                HasHeartbeats = false;
                extensions = 0;
                if (AwaitsPong) return Verdict.Wait;
                AwaitsPong = true;
                return Verdict.Ping;
            }
            if (lateness > StallMs && extensions < MaxExtensions)
            {
                extensions++;
                due = now + Math.Min(lateness, patienceMs);
                return Verdict.Wait;
            }
            due = Session.Never;
            return Verdict.Silent;
        }
    }
}
