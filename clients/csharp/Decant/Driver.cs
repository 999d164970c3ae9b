using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.Linq;
using System.Threading;
using Decant.Protocol;
using Decant.Wire;

namespace Decant
{
    /// <summary>Joins a session to its sockets and a clock, on the thread that made it.</summary>
    internal sealed class Driver
    {
        sealed class Link
        {
            public long Number;
            public string Url;
            public ISocket Socket;
            public bool HasOpened;
        }

        /// <summary>Less than this between the two clocks is their jitter.</summary>
        static readonly TimeSpan ShortestSleep = TimeSpan.FromSeconds(1);

        readonly Session session;
        readonly Func<string, ISocket> openSocket;
        readonly int thread = Thread.CurrentThread.ManagedThreadId;
        readonly Stopwatch clock = Stopwatch.StartNew();
        readonly List<Link> links = new List<Link>();
        readonly List<Addressed> frames = new List<Addressed>();
        readonly FrameWriter writer = new FrameWriter();
        /// <summary>The date at which the clock seems to have started. It may stand still while the device sleeps.</summary>
        DateTime start = DateTime.UtcNow;
        SessionEvent.Failed failure;

        public Driver(Config config, Func<string, ISocket> openSocket)
        {
            var name = Guid.NewGuid();
            session = new Session(Now, name.ToString("N"), config, new Random(name.GetHashCode()));
            session.Renews = config.RenewToken != null;
            this.openSocket = openSocket;
            Flush();
        }

        /// <summary>The events that are not about sockets, which wait for the game to poll.</summary>
        public Queue<SessionEvent> News { get; } = new Queue<SessionEvent>();

        /// <summary>Why the last socket failed, if one has.</summary>
        public string LastProblem { get; private set; }

        public double Now => clock.Elapsed.TotalMilliseconds;

        /// <summary>Call <see cref="Flush"/> after changing it.</summary>
        public Session Session => session;

        public void CheckThread()
        {
            if (Thread.CurrentThread.ManagedThreadId != thread)
                throw new InvalidOperationException("a Decant client may only be used on the thread that made it");
        }

        /// <summary>Why a channel is over whose end the game has yet to hear of, or null if it isn't.</summary>
        public DecantException ComingEndOf(long channel)
        {
            var closed = News.OfType<SessionEvent.Closed>().FirstOrDefault(it => it.Channel == channel);
            if (closed != null) return new DecantException(Scope.Channel, closed.Code, closed.Reason);
            return failure == null ? null : new DecantException(Scope.Session, failure.Code, failure.Reason);
        }

        /// <summary>Sockets come before deadlines, so that a long frame of the game's isn't taken for silence.</summary>
        public void Poll()
        {
            var now = Now;
            for (var index = links.Count - 1; index >= 0; index--) Read(now, links[index]);
            if (session.Deadline <= now) session.HandleTimeout(now);
            Flush();
        }

        /// <summary>Does what the session asks for. It runs none of the game's callbacks.</summary>
        public void Flush()
        {
            while (session.Events.Count > 0)
            {
                var next = session.Events.Dequeue();
                if (next is SessionEvent.Dial dial)
                    links.Add(new Link { Number = dial.Link, Url = dial.Url, Socket = openSocket(dial.Url) });
                else if (next is SessionEvent.Hangup hangup) Drop(Find(hangup.Link));
                else News.Enqueue(next);
                failure = failure ?? next as SessionEvent.Failed;
            }
            NoticeSleep();
            session.TakeFrames(Now, frames);
            foreach (var link in links) Write(link);
            frames.Clear();
        }

        void NoticeSleep()
        {
            var before = start;
            start = DateTime.UtcNow - clock.Elapsed;
            if (start - before > ShortestSleep) session.HandleSleep();
        }

        void Read(double now, Link link)
        {
            // It is looked at first, so that no message can arrive between the last one read and the break.
            var problem = link.Socket.Problem;
            if (!link.HasOpened && link.Socket.HasOpened)
            {
                link.HasOpened = true;
                session.HandleOpened(now, link.Number);
            }
            try
            {
                for (var message = link.Socket.Receive(); message != null; message = link.Socket.Receive())
                {
                    foreach (var frame in FrameReader.ReadAll(message)) session.HandleFrame(now, link.Number, frame);
                }
            }
            catch (FormatException error)
            {
                problem = error.Message;
            }
            if (problem == null) return;
            LastProblem = $"{link.Url}: {problem}";
            Drop(link);
            session.HandleBroken(now, link.Number);
        }

        void Write(Link link)
        {
            if (frames.Count > 0) writer.Write(FramesFor(link), link.Socket.Send);
        }

        IEnumerable<ClientFrame> FramesFor(Link link) => frames.Where(it => it.Link == link.Number).Select(it => it.Frame);

        Link Find(long number) => links.Find(link => link.Number == number);

        void Drop(Link link)
        {
            if (links.Remove(link)) link.Socket.Dispose();
        }
    }
}
