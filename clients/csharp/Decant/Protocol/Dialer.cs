using System;
using System.Collections.Generic;
using System.Linq;

namespace Decant.Protocol
{
    /// <summary>
    /// Which door to try next, and when. A door that doesn't answer may be dead or only far away, so a dial isn't
    /// cut short: another is started beside it, and the first to open wins.
    /// </summary>
    internal sealed class Dialer
    {
        const int MaxDials = 3, ConfiguredPerRound = 4, MaxTimeoutFactor = 5;
        /// <summary>The head start of each dial while a lost connection holds up the game, and otherwise.</summary>
        const double UrgentStaggerMs = 400, StaggerMs = 1000;
        const double FirstBackoffMs = 20, MaxBackoffMs = 2000;

        sealed class Attempt
        {
            public long Link;
            public string Url;
            public double GiveUpAt;
        }

        readonly IReadOnlyList<string> configured;
        readonly Random random;
        readonly List<Attempt> attempts = new List<Attempt>();
        /// <summary>The doors that this round has yet to try.</summary>
        Queue<string> round;
        /// <summary>What the cluster named last.</summary>
        string[] offered = { };
        /// <summary>The door of the last connection. It is tried last, since it has just failed.</summary>
        string previous;
        /// <summary>Finite while a connection is wanted.</summary>
        double nextAt = Session.Never;
        long lastLink;
        int tries;

        public Dialer(IReadOnlyList<string> configured, Random random)
        {
            this.configured = configured;
            this.random = random;
            round = new Queue<string>(configured.Take(1));
        }

        public double Deadline
        {
            get
            {
                var deadline = attempts.Count < MaxDials ? nextAt : Session.Never;
                foreach (var attempt in attempts) deadline = Math.Min(deadline, attempt.GiveUpAt);
                return deadline;
            }
        }

        public void Offer(string[] doors)
        {
            if (doors.Length == 0) return;
            offered = doors;
            round.Clear();
        }

        /// <summary>Wants a connection at once.</summary>
        public void Start(double now)
        {
            tries = 0;
            nextAt = now;
        }

        /// <summary>Wants a connection after a pause that grows with each try.</summary>
        public void Retry(double now) => nextAt = Math.Min(nextAt, now + Backoff());

        /// <summary>Wants none any more, and returns the dials that were under way.</summary>
        public List<long> Stop()
        {
            nextAt = Session.Never;
            round.Clear();
            return Drop(attempt => true);
        }

        /// <summary>Gives a dial that has opened more time to be welcomed, and returns its rivals.</summary>
        public List<long> Choose(long link, double giveUpAt)
        {
            var rivals = Drop(attempt => attempt.Link != link);
            attempts[0].GiveUpAt = Math.Max(attempts[0].GiveUpAt, giveUpAt);
            nextAt = Session.Never;
            return rivals;
        }

        public bool IsDialling(long link) => attempts.Exists(attempt => attempt.Link == link);

        public void Fail(double now, long link)
        {
            Drop(attempt => attempt.Link == link);
            Retry(now);
        }

        public void Succeed(long link)
        {
            previous = attempts.Find(attempt => attempt.Link == link).Url;
            Drop(attempt => attempt.Link == link);
        }

        public List<long> Overdue(double now) => Links(attempt => attempt.GiveUpAt <= now);

        /// <summary>Starts a dial if one is due, and returns null otherwise.</summary>
        public SessionEvent.Dial Dial(double now, double timeoutMs, Cause cause)
        {
            if (nextAt > now || attempts.Count >= MaxDials) return null;
            if (round.Count == 0) round = new Queue<string>(PlanRound(cause));
            if (round.Count == 0) return null;
            // Each full set of failed dials earns the next more time, for the sake of slow networks.
            var factor = Math.Min(1 + tries++ / MaxDials, MaxTimeoutFactor);
            var attempt = new Attempt { Link = ++lastLink, Url = round.Dequeue(), GiveUpAt = now + timeoutMs * factor };
            attempts.Add(attempt);
            nextAt = now + Math.Max(cause == Cause.Resume ? UrgentStaggerMs : StaggerMs, Backoff());
            return new SessionEvent.Dial { Link = attempt.Link, Url = attempt.Url };
        }

        /// <summary>Offered and configured doors take turns, since either list may be out of date as a whole.</summary>
        IEnumerable<string> PlanRound(Cause cause)
        {
            var fromCluster = Shuffled(offered);
            // Any other door might lead to the node that the handover is leaving.
            if (cause == Cause.Handover) return fromCluster;
            var fromConfig = Shuffled(configured).Take(ConfiguredPerRound).ToList();
            var turns = Enumerable.Range(0, Math.Max(fromCluster.Count, fromConfig.Count))
                .SelectMany(turn => new[] { fromCluster.ElementAtOrDefault(turn), fromConfig.ElementAtOrDefault(turn) });
            return turns.Where(door => door != previous).Concat(new[] { previous }).Where(door => door != null).Distinct();
        }

        List<string> Shuffled(IEnumerable<string> doors) => doors.OrderBy(door => random.Next()).ToList();

        List<long> Links(Predicate<Attempt> which) => attempts.FindAll(which).ConvertAll(attempt => attempt.Link);

        List<long> Drop(Predicate<Attempt> which)
        {
            var links = Links(which);
            attempts.RemoveAll(which);
            return links;
        }

        double Backoff() => Math.Min(FirstBackoffMs * Math.Pow(2, tries), MaxBackoffMs) * (0.5 + random.NextDouble() / 2);
    }
}
