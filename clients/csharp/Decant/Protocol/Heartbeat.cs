using System;

namespace Decant.Protocol
{
    internal enum Verdict { Wait, Ping, Dead }

    /// <summary>Tells a dead connection from a quiet one, and from a stall of the game itself.</summary>
    internal sealed class Heartbeat
    {
        /// <summary>A check that comes later than this shows that we were stalled, not the door.</summary>
        const double StallMs = 100;
        /// <summary>A game in the background may always be late, so a ping is excused only this often.</summary>
        const int MaxExcuses = 3;

        readonly Timing timing;
        double silentSince;
        bool expecting;
        /// <summary>Set while a ping is unanswered.</summary>
        double? giveUpAt;
        int excuses;

        public Heartbeat(double now, Timing timing)
        {
            silentSince = now;
            this.timing = timing;
        }

        public double Deadline => giveUpAt ?? silentSince + (expecting ? timing.Busy : timing.Idle).TotalMilliseconds;

        public void Hear(double now)
        {
            silentSince = now;
            giveUpAt = null;
            excuses = 0;
        }

        /// <summary>Silence before a frame was owed says nothing about the door.</summary>
        public void Expect(double now, bool isOwedAFrame)
        {
            if (isOwedAFrame && !expecting) silentSince = now;
            expecting = isOwedAFrame;
        }

        public Verdict Check(double now, double patienceMs)
        {
            var lateness = now - Deadline;
            if (lateness < 0) return Verdict.Wait;
            if (giveUpAt == null)
            {
                giveUpAt = now + patienceMs;
                return Verdict.Ping;
            }
            if (lateness <= StallMs || excuses >= MaxExcuses) return Verdict.Dead;
            excuses++;
            giveUpAt = now + Math.Min(lateness, patienceMs);
            return Verdict.Wait;
        }
    }
}
