using System;
using System.Collections.Generic;
using System.Linq;
using Decant.Protocol;
using System.Text.RegularExpressions;
using Decant.Wire;

namespace Decant
{
    /// <summary>
    /// A line to one actor. Its events fire, and its calls complete, inside <see cref="Client.Poll"/>, so listeners
    /// that are added straight after the join miss nothing. A call fails with a <see cref="DecantException"/>.
    /// </summary>
    public sealed class Channel
    {
        /// <summary>IsBacklogged is true from this many unacknowledged bytes on, and sending fails from MostHeld.</summary>
        const long Room = 1 << 20, MostHeld = 64 * Room;
        /// <summary>The least room that a message takes, which bounds their number.</summary>
        const int LeastCost = 1 << 10;

        static readonly Body NoFields = Body.From(new object());

        sealed class Waiter
        {
            public Func<bool> IsDone;
            public readonly Pending Result = new Pending();
        }

        readonly Driver driver;
        readonly long number;
        readonly Dictionary<long, Pending<Body>> asks = new Dictionary<long, Pending<Body>>();
        readonly List<Waiter> waiters = new List<Waiter>();
        /// <summary>The cost of each unacknowledged message.</summary>
        readonly Queue<int> costs = new Queue<int>();
        long held, ack, lastTell;
        bool isJoined;
        string nextTrace;
        /// <summary>Whether a call has said that the channel ended too early.</summary>
        bool toldOfLoss;
        /// <summary>Why it takes no more messages, though it hasn't ended yet.</summary>
        DecantException closing;

        internal Channel(Driver driver, long number, string actor)
        {
            this.driver = driver;
            this.number = number;
            Actor = actor;
        }

        /// <summary>Gets the name and the body of each push and broadcast, once and in order.</summary>
        public event Action<string, Body> Pushed;

        /// <summary>Hears that the tell with this number failed. Without a listener, Poll throws the error.</summary>
        public event Action<long, DecantException> TellFailed;

        /// <summary>
        /// Hears, before any later push, that a real-time actor went back to its last save. What it pushed or answered
        /// just before may not be so any more. The messages after the one with this number run again by themselves.
        /// </summary>
        public event Action<long> Rewound;

        /// <summary>Hears that the channel is over, or was refused, and why.</summary>
        public event Action<DecantException> Closed;

        /// <summary>The actor's name, such as room/7.</summary>
        public string Actor { get; }

        /// <summary>Why the channel is over, once it is.</summary>
        public DecantException Ended { get; private set; }

        /// <summary>Whether 1 MiB or 1,024 messages are unacknowledged. A fast sender should then hold back.</summary>
        public bool IsBacklogged => held >= Room;

        /// <summary>Its mirror's listeners, once it is watched.</summary>
        internal Action<bool, Body> Viewed { get; set; }
        internal Action<Code, string> Stale { get; set; }

        /// <summary>Whether a tell of this closed channel never ran, and no call has said so.</summary>
        internal bool OwesReport => ack < lastTell && !toldOfLoss;

        /// <summary>Waits until the actor has admitted the channel. Messages may be sent before that.</summary>
        public Pending WhenJoined() => Until(() => isJoined);

        /// <summary>Sends a message that needs no answer, and returns its number. A body of null is Rust's None.</summary>
        /// <exception cref="DecantException">The message is too large, or the channel is over.</exception>
        public long Tell(string name, object body) => lastTell = Send(new ClientFrame.Tell(), name, body);

        /// <summary>The same, with {} as the body.</summary>
        public long Tell(string name) => Tell(name, NoFields);

        /// <summary>Sends a message and waits for its answer, however long a move or a recovery takes.</summary>
        /// <remarks>If a real-time actor answers and is then rewound, the ask runs again, and its second answer is dropped.</remarks>
        /// <exception cref="AnswerException">The handler answered with an <c>Err</c>.</exception>
        public Pending<Body> Ask(string name, object body)
        {
            var answer = AskForBody(name, body);
            return answer.Then(() => answer.Result.Error == null ? answer.Result : throw new AnswerException(answer.Result.Error));
        }

        /// <summary>Gives any answer as it is, also an <c>Err</c>.</summary>
        internal Pending<Body> AskForBody(string name, object body)
        {
            var answer = new Pending<Body>();
            try
            {
                asks.Add(Send(new ClientFrame.Ask(), name, body), answer);
            }
            catch (DecantException error)
            {
                answer.Finish(error);
            }
            return answer;
        }

        /// <summary>The same, with {} as the body.</summary>
        public Pending<Body> Ask(string name) => Ask(name, NoFields);

        /// <summary>Asks, and decodes the answer, or what is inside it if it is an <c>Ok</c>.</summary>
        public Pending<T> Ask<T>(string name, object body)
        {
            var answer = Ask(name, body);
            return answer.Then(() => answer.Result.AsAnswer<T>());
        }

        /// <summary>The same, with {} as the body.</summary>
        public Pending<T> Ask<T>(string name) => Ask<T>(name, NoFields);

        /// <summary>Puts the channel's next message into this trace, and returns the channel.</summary>
        /// <param name="traceparent">The value of a W3C traceparent header, such as <c>Activity.Current.Id</c>.</param>
        /// <exception cref="ArgumentException">It is no traceparent. A door would end the connection for that.</exception>
        public Channel TraceNext(string traceparent)
        {
            driver.CheckThread();
            if (!Regex.IsMatch(traceparent, @"^00-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2}\z"))
                throw new ArgumentException("a traceparent is 00-TRACE-SPAN-FLAGS, with 32, 16 and 2 digits of lower-case hex");
            nextTrace = traceparent;
            return this;
        }

        /// <summary>Waits until the turns of all messages sent so far are committed, and their failures heard.</summary>
        public Pending Flush()
        {
            var last = ack + costs.Count;
            return Until(() => ack >= last);
        }

        /// <summary>Closes the channel, and waits until all that was sent on it has run.</summary>
        public Pending Leave()
        {
            driver.CheckThread();
            driver.Session.Leave(number);
            driver.Flush();
            return Until(() => Ended != null && costs.Count == 0);
        }

        internal void Watch()
        {
            driver.CheckThread();
            driver.Session.Watch(number);
            driver.Flush();
        }

        internal void Handle(SessionEvent.OfChannel news)
        {
            if (news is SessionEvent.Viewed viewed) Viewed(viewed.Whole, viewed.Body);
            if (news is SessionEvent.Stale stale) Stale(stale.Code, stale.Reason);
            if (news is SessionEvent.Delivered delivered)
            {
                // An ask that is answered again has had its first answer, and the game has been told of the rewind.
                if (delivered.Delivery is DoorFrame.Rewound rewound) Rewound?.Invoke(rewound.Ran);
                else if (!delivered.Again) Deliver(delivered.Delivery);
                return;
            }
            if (news is SessionEvent.Joined) isJoined = true;
            if (news is SessionEvent.Acked acked)
            {
                for (; ack < acked.Ack; ack++) held -= costs.Dequeue();
            }
            Wake();
        }

        internal void End(DecantException why)
        {
            Ended = why;
            var unanswered = asks.OrderBy(ask => ask.Key).ToList();
            asks.Clear();
            foreach (var ask in unanswered) ask.Value.Finish(ask.Key <= ack ? Unanswered(why) : why);
            Wake();
            Closed?.Invoke(why);
        }

        /// <summary>The error for an ask that has run, since most closes would pass for the word that it never did.</summary>
        static DecantException Unanswered(DecantException end)
        {
            if (end.Scope == Scope.Session || end.Code == Code.Expired || end.Code == Code.Halted) return end;
            var reason = $"it has run, but its channel closed before its answer: {end.Message}";
            return new DecantException(Scope.Message, Code.Ended, reason);
        }

        long Send(ClientFrame.Message message, string name, object body)
        {
            driver.CheckThread();
            message.Traceparent = nextTrace;
            nextTrace = null;
            if (Ended != null) throw Ended;
            if (held >= MostHeld)
                throw new DecantException(Scope.Message, Code.TooLarge, "too much is unacknowledged; heed IsBacklogged");
            message.Name = name ?? throw new ArgumentNullException(nameof(name));
            message.Body = Body.From(body);
            long seq;
            try
            {
                seq = driver.Session.Send(number, message);
            }
            catch (DecantException error) when (error.Code == Code.Left)
            {
                throw closing = closing ?? driver.ComingEndOf(number) ?? error;
            }
            var cost = Math.Max(message.Body.Bytes.Length, LeastCost);
            costs.Enqueue(cost);
            held += cost;
            driver.Flush();
            return seq;
        }

        void Deliver(DoorFrame.Delivery delivery)
        {
            if (delivery is DoorFrame.Push push)
            {
                Pushed?.Invoke(push.Name, push.Body);
                return;
            }
            var to = ((DoorFrame.Outcome)delivery).To;
            if (asks.TryGetValue(to, out var ask)) asks.Remove(to);
            if (delivery is DoorFrame.Answer answer) ask?.FinishWith(() => answer.Body);
            if (!(delivery is DoorFrame.Failed failed)) return;
            var error = new DecantException(Scope.Message, failed.Code, failed.Reason);
            if (ask != null) ask.Finish(error);
            else if (TellFailed != null) TellFailed(to, error);
            else throw error;
        }

        Pending Until(Func<bool> isDone)
        {
            driver.CheckThread();
            var waiter = new Waiter { IsDone = isDone };
            if (isDone()) waiter.Result.Finish(null);
            else if (Ended == null) waiters.Add(waiter);
            else
            {
                toldOfLoss = true;
                waiter.Result.Finish(Ended);
            }
            return waiter.Result;
        }

        void Wake()
        {
            if (waiters.Count == 0) return;
            // The game's code runs inside Finish, and may add waiters or end the channel.
            foreach (var waiter in waiters.ToArray())
            {
                var isDone = waiter.IsDone();
                if ((!isDone && Ended == null) || !waiters.Remove(waiter)) continue;
                toldOfLoss |= !isDone;
                waiter.Result.Finish(isDone ? null : Ended);
            }
        }
    }
}
