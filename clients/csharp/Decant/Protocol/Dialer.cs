using System;
using System.Collections.Generic;
using System.Linq;

namespace Decant.Protocol
{
    /// <summary>
    /// Which door to try next, and when. There is one dial at a time. A door that doesn't answer may be dead or only
    /// slow, and more dials would make it slower. So each dial that runs out of time earns the next one more,
    /// unless its door had all the usual time to open and the round has others.
    /// </summary>
    internal sealed class Dialer
    {
        const int ConfiguredPerRound = 4;
        const double FirstBackoffMs = 20, MaxBackoffMs = 2000;
        /// <summary>A dial's time limit doubles, until it has reached this.</summary>
        const double LongestLimitMs = 30000;
        /// <summary>The longest that a refused dial can add to the pause before the next.</summary>
        const double LongestRestMs = 10000;

        sealed class Attempt
        {
            public long Link;
            public string Url;
            public double Began;
            /// <summary>How long the door has for each answer, once it has shown that it is there.</summary>
            public double PatienceMs;
            /// <summary>Set while the door owes an answer.</summary>
            public double? GiveUpAt;
            public bool HasOpened;
        }

        readonly IReadOnlyList<string> configured;
        readonly double usualMs;
        readonly Random random;
        /// <summary>The doors that have refused a login, each with its time to retry.</summary>
        readonly Dictionary<string, double> busy = new Dictionary<string, double>();
        Attempt attempt;
        /// <summary>The doors that this round has yet to try.</summary>
        Queue<string> round;
        /// <summary>What the last welcome named.</summary>
        string[] offered = { };
        /// <summary>What a handover has named since.</summary>
        string[] targets = { };
        /// <summary>The door of the last connection. It is tried last, since it has just failed.</summary>
        string previous;
        /// <summary>Finite between two dials.</summary>
        double nextAt = Session.Never;
        long lastLink;
        int tries, timeouts;
        /// <summary>How long the last dial that was welcomed took.</summary>
        double tookMs;

        public Dialer(IReadOnlyList<string> configured, double usualMs, Random random)
        {
            this.configured = configured;
            this.usualMs = usualMs;
            this.random = random;
            round = new Queue<string>(configured.Take(1));
        }

        public double Deadline => attempt?.GiveUpAt ?? nextAt;

        /// <summary>The connection that is being dialled, or null.</summary>
        public long? Link => attempt?.Link;

        bool IsActive => attempt != null || nextAt != Session.Never;

        /// <summary>Whether no door has opened, though a dial has run out of time or has taken this part of the usual.</summary>
        public bool IsStuck(double now, double part) =>
            attempt?.HasOpened != true && (timeouts > 0 || now >= attempt?.Began + usualMs * part);

        public void Offer(string[] doors)
        {
            if (doors.Length == 0) return;
            offered = doors;
            round.Clear();
        }

        public void HandOverTo(string[] doors)
        {
            targets = doors;
            round.Clear();
        }

        /// <summary>Wants a connection at once, unless it is dialling already.</summary>
        public void Start(double now)
        {
            if (IsActive) return;
            tries = timeouts = 0;
            nextAt = now;
        }

        /// <summary>The same, after a pause that grows with each try.</summary>
        public void Retry(double now)
        {
            if (!IsActive) nextAt = now + Backoff();
        }

        public void Stop()
        {
            attempt = null;
            nextAt = Session.Never;
            round.Clear();
        }

        /// <summary>Gives the door time to answer what is sent to it at this time.</summary>
        public void ExpectAnswer(double from)
        {
            attempt.GiveUpAt = Math.Max(attempt.GiveUpAt ?? from, from + attempt.PatienceMs);
            attempt.HasOpened = true;
        }

        public void NoteAnswer() => attempt.GiveUpAt = null;

        /// <summary>Returns how long the dial took.</summary>
        public double NoteWelcome(double now)
        {
            NoteAnswer();
            return tookMs = now - attempt.Began;
        }

        public void Fail(double now)
        {
            var timedOut = Deadline <= now;
            // A door that is gone says nothing of the next, so a round of such doors counts as one try.
            var isGone = !attempt.HasOpened && (!timedOut || now >= attempt.Began + attempt.PatienceMs);
            if (isGone && round.Count > 0) tries--;
            else if (timedOut) timeouts++;
            // A door that is slow to refuse is short of time, and each dial takes more of that.
            var rest = timedOut || HasOtherDoor(attempt.Url) ? 0 : (now - attempt.Began) * tries;
            attempt = null;
            nextAt = now + Backoff() + Math.Min(rest, LongestRestMs) * random.NextDouble();
        }

        /// <summary>When the last door that has refused the login may be tried again.</summary>
        public double? BusyUntil { get; private set; }

        /// <summary>
        /// Leaves the door of this dial alone for that time and up to half as much again, so that those whom it has
        /// refused don't return together.
        /// </summary>
        public void AvoidDoor(double now, long millis) => BusyUntil = busy[attempt.Url] = now + millis * (1 + random.NextDouble() / 2);

        public void Succeed()
        {
            busy.Clear();
            previous = attempt.Url;
            targets = Array.Empty<string>();
            Stop();
        }

        /// <summary>
        /// Starts a dial if one is due, and returns null otherwise. It gets at least twice the slowness of the last
        /// connection.
        /// </summary>
        public SessionEvent.Dial Dial(double now, Cause cause, double slownessMs)
        {
            if (nextAt > now) return null;
            nextAt = Session.Never;
            if (round.Count == 0) round = new Queue<string>(PlanRound(cause));
            if (busy.Count > 0) SkipBusyDoors(now);
            if (round.Count == 0) return null;
            var url = round.Dequeue();
            var first = FirstLimitMs(cause, url);
            var grown = Math.Max(first, slownessMs * 2) * Math.Pow(2, timeouts);
            var limit = Math.Min(grown, Math.Max(LongestLimitMs, first));
            tries++;
            attempt = new Attempt
            {
                Link = ++lastLink, Url = url, Began = now, PatienceMs = Math.Max(limit, usualMs), GiveUpAt = now + limit,
            };
            return new SessionEvent.Dial { Link = attempt.Link, Url = url };
        }

        void SkipBusyDoors(double now)
        {
            var avoided = busy.Where(it => it.Value > now).ToList();
            round = new Queue<string>(round.Except(avoided.Select(it => it.Key)));
            if (round.Count == 0 && avoided.Count > 0) nextAt = avoided.Min(it => it.Value);
        }

        bool HasOtherDoor(string url) => offered.Concat(targets).Concat(configured).Any(door => door != url);

        double FirstLimitMs(Cause cause, string url)
        {
            // The old connection works meanwhile.
            if (cause == Cause.Handover) return usualMs * 2;
            if (cause == Cause.First || !HasOtherDoor(url)) return usualMs;
            // The game waits, and this door may have died together with the last.
            return Math.Min(Math.Max(tookMs * 2, usualMs / 3), usualMs);
        }

        /// <summary>Offered and configured doors take turns, since either list may be out of date as a whole.</summary>
        IEnumerable<string> PlanRound(Cause cause)
        {
            // Any other door might lead to the node that the handover is leaving.
            if (cause == Cause.Handover) return Shuffled(targets);
            var fromCluster = Shuffled(offered);
            var fromConfig = Shuffled(configured).Take(ConfiguredPerRound).ToList();
            var turns = Enumerable.Range(0, Math.Max(fromCluster.Count, fromConfig.Count))
                .SelectMany(turn => new[] { fromCluster.ElementAtOrDefault(turn), fromConfig.ElementAtOrDefault(turn) });
            // A resume follows a handover only if that has failed, so its targets come late.
            var others = turns.Concat(targets).Where(door => door != previous);
            return others.Concat(new[] { previous }).Where(door => door != null).Distinct();
        }

        List<string> Shuffled(IEnumerable<string> doors) => doors.OrderBy(door => random.Next()).ToList();

        double Backoff() => Math.Min(FirstBackoffMs * Math.Pow(2, tries), MaxBackoffMs) * (0.5 + random.NextDouble() / 2);
    }
}
