using System;
using System.Collections.Generic;
using System.Linq;
using System.Text;
using System.Text.RegularExpressions;
using System.Threading.Tasks;
using Decant.Protocol;
using Decant.Sockets;
using Decant.Wire;

namespace Decant
{
    /// <summary>
    /// A session with a cluster. Each message runs once and in order, through drains and crashes. Use it on the
    /// thread that made it, and call <see cref="Poll"/> there in every frame.
    /// </summary>
    public sealed class Client : IDisposable
    {
        /// <summary>How long a closing client goes on without progress. The actors forget its session after the same time.</summary>
        const double LingerMs = 120000;

        /// <summary>Nothing is sent between two polls, so a longer pause counts only this much against a time limit.</summary>
        const double LongestPauseMs = 250;

        static readonly Regex ActorName = new Regex(@"\A(?!.*[\p{Cc}\u2028\u2029])(/[^/]+/[^/]+/)?[^/]+/.+\z", RegexOptions.Singleline);

        readonly Driver driver;
        readonly Func<Task<string>> renewToken;
        readonly Dictionary<long, Channel> channels = new Dictionary<long, Channel>();
        /// <summary>The closed channels that Close reports on, unless another call has.</summary>
        readonly List<Channel> untold = new List<Channel>();
        readonly Pending connected = new Pending();
        readonly Pending ended = new Pending();
        /// <summary>The game's callbacks that are due. If one throws, the rest wait for the next poll.</summary>
        readonly Queue<Action> callbacks = new Queue<Action>();
        /// <summary>The fetches under way, each with the number of the token that it is to replace.</summary>
        readonly List<KeyValuePair<long, Task<string>>> fetches = new List<KeyValuePair<long, Task<string>>>();
        double polledAt, connectBy, closeBy = Session.Never;
        bool isPolling;

        /// <summary>Starts to connect. Channels may be joined, and messages sent, at once.</summary>
        public Client(Config config)
        {
            if (config.Doors == null || config.Doors.Count == 0 || !config.Doors.All(IsWebSocketUrl))
                throw new ArgumentException("Doors must be one or more wss:// or ws:// URLs");
            if (config.Token == null) throw new ArgumentException("Token is missing");
            var trust = config.PinnedCertificates == null ? null : Pins.From(config.PinnedCertificates);
            driver = new Driver(config, config.OpenSocket ?? (url => new NetSocket(url, trust)));
            renewToken = config.RenewToken;
            connectBy = config.ConnectTimeout.TotalMilliseconds;
        }

        /// <summary>Fires when one of this client's properties has changed.</summary>
        public event Action StatusChanged;

        /// <summary>The node that holds the connection, or null while there is none.</summary>
        public string Node { get; private set; }

        /// <summary>Planned changes of connection so far.</summary>
        public int Handovers { get; private set; }

        /// <summary>Connections made because the last one was lost.</summary>
        public int Resumes { get; private set; }

        /// <summary>New tokens that a door has accepted on an open connection.</summary>
        public int Renewals { get; private set; }

        /// <summary>Why the last new token was refused, or couldn't be fetched.</summary>
        public Exception RenewalFailure { get; private set; }

        /// <summary>Why the session is over, once it is.</summary>
        public DecantException Ended { get; private set; }

        /// <summary>Waits until a door has accepted the token.</summary>
        public Pending WhenConnected() => connected;

        /// <summary>Opens a channel to an actor such as room/7.</summary>
        public Channel Join(string actor) => Open(actor, subscribe: false);

        /// <summary>Like <see cref="Join"/>, and also gets the actor's broadcasts.</summary>
        public Channel Subscribe(string actor) => Open(actor, subscribe: true);

        /// <summary>Replaces the token, on the open connection and for later ones.</summary>
        public void SetToken(string token)
        {
            driver.CheckThread();
            driver.Session.SetToken(token ?? throw new ArgumentNullException(nameof(token)));
            driver.Flush();
        }

        /// <summary>
        /// Handles what has arrived and what is due, without blocking. Every event fires in here, and every call
        /// completes in here. If a listener throws, so does this call, and the next one goes on behind it.
        /// </summary>
        public void Poll()
        {
            driver.CheckThread();
            if (isPolling) return;
            isPolling = true;
            try
            {
                DiscountPause();
                // After a long pause, a refusal that has come meanwhile would otherwise find the fetch overdue.
                FinishFetches();
                driver.Poll();
                RunCallbacks();
                FinishFetches();
                GiveUpIfDue();
                RunCallbacks();
            }
            finally
            {
                isPolling = false;
            }
        }

        /// <summary>
        /// Leaves every channel, and disconnects once all that was sent has run. Go on polling until then. It gives
        /// up after two minutes in which nothing was acknowledged, and what is open ends as Expired.
        /// The call fails unless every message of the open channels has run. It also fails for a channel that has
        /// ended earlier with a tell that never ran, unless another call has said so.
        /// </summary>
        public Pending Close()
        {
            driver.CheckThread();
            closeBy = Math.Min(closeBy, polledAt + LingerMs);
            var all = channels.Values.Concat(untold.Where(channel => channel.OwesReport));
            return Pending.All(all.Select(channel => channel.Leave()).Concat(new[] { ended }).ToList());
        }

        /// <summary>Disconnects at once, and fails the tasks that still wait. Unacknowledged messages may be lost.</summary>
        public void Dispose()
        {
            driver.CheckThread();
            Fail(Code.Left, "the client was disposed");
            Poll();
        }

        static bool IsWebSocketUrl(string door) =>
            Uri.TryCreate(door, UriKind.Absolute, out var url) && (url.Scheme == "ws" || url.Scheme == "wss");

        Channel Open(string actor, bool subscribe)
        {
            driver.CheckThread();
            // The door would close the whole connection over a bad name.
            if (!ActorName.IsMatch(actor) || Bodies.Packer.HasHalfPair(actor) || Encoding.UTF8.GetByteCount(actor) > 255)
            {
                throw new ArgumentException(
                    "an actor is named KIND/KEY, such as room/7, in at most 255 bytes and with no control character or half of a surrogate pair");
            }
            if (Ended != null) throw Ended;
            if (closeBy != Session.Never) throw new DecantException(Scope.Session, Code.Left, "the client is closing");
            var number = driver.Session.Join(actor, subscribe);
            driver.Flush();
            return channels[number] = new Channel(driver, number, actor);
        }

        void Fail(Code code, string reason)
        {
            driver.Session.Fail(code, reason);
            driver.Flush();
        }

        void DiscountPause()
        {
            var now = driver.Now;
            var pausedMs = Math.Max(0, now - polledAt - LongestPauseMs);
            polledAt = now;
            connectBy += pausedMs;
            closeBy += pausedMs;
            driver.Session.HandlePause(pausedMs);
        }

        void GiveUpIfDue()
        {
            if (Ended != null) return;
            if (closeBy != Session.Never && channels.Count == 0) Fail(Code.Left, "the client was closed");
            else if (closeBy <= polledAt) Fail(Code.Expired, "no door confirmed the close");
            else if (connectBy <= polledAt) Fail(Code.Unavailable, WhyUnconnected());
        }

        string WhyUnconnected()
        {
            var busyUntil = driver.Session.BusyUntil;
            if (busyUntil == null) return $"no door could be reached ({driver.LastProblem ?? "none answered"})";
            var seconds = Math.Max(1, Math.Ceiling((busyUntil.Value - polledAt) / 1000));
            return $"the cluster is too busy for new logins; try again in {seconds} s";
        }

        void RunCallbacks()
        {
            while (callbacks.Count > 0 || driver.News.Count > 0)
            {
                if (callbacks.Count > 0) callbacks.Dequeue()();
                else Handle(driver.News.Dequeue());
            }
        }

        void Handle(SessionEvent news)
        {
            if (news is SessionEvent.OfChannel ofChannel)
            {
                var channel = channels[ofChannel.Channel];
                if (news is SessionEvent.Acked && closeBy != Session.Never) closeBy = polledAt + LingerMs;
                if (news is SessionEvent.Closed closed)
                {
                    channels.Remove(closed.Channel);
                    RememberIfUntold(channel);
                    channel.End(new DecantException(Scope.Channel, closed.Code, closed.Reason));
                }
                else channel.Handle(ofChannel);
                return;
            }
            if (news is SessionEvent.Connected made) HandleConnected(made);
            else if (news is SessionEvent.Disconnected) Node = null;
            else if (news is SessionEvent.Noticed noticed) HandleNotice(noticed.Notice);
            else if (news is SessionEvent.Failed failed) End(new DecantException(Scope.Session, failed.Code, failed.Reason));
            callbacks.Enqueue(() => StatusChanged?.Invoke());
        }

        void HandleConnected(SessionEvent.Connected made)
        {
            Node = made.Node;
            connectBy = Session.Never;
            if (made.Cause == Cause.Handover) Handovers++;
            if (made.Cause == Cause.Resume) Resumes++;
            connected.Finish(null);
        }

        void HandleNotice(DoorFrame.Notice notice)
        {
            if (notice is DoorFrame.Moved moved) Node = moved.Node;
            else if (notice is DoorFrame.Expiring && renewToken != null)
                fetches.Add(new KeyValuePair<long, Task<string>>(driver.Session.TokenNumber, FetchToken()));
            else if (notice is DoorFrame.RenewFailed refusal)
                RenewalFailure = new DecantException(Scope.Message, refusal.Code, refusal.Reason);
            else if (notice is DoorFrame.Renewed)
            {
                Renewals++;
                RenewalFailure = null;
            }
        }

        /// <summary>Being async, this puts an exception that the game throws at once into the task too.</summary>
        async Task<string> FetchToken() => await renewToken().ConfigureAwait(false);

        void FinishFetches()
        {
            while (fetches.Count > 0)
            {
                var place = fetches.FindLastIndex(it => it.Value.IsCompleted);
                if (place < 0) return;
                var fetch = fetches[place];
                fetches.RemoveAt(place);
                if (driver.Session.TokenNumber <= fetch.Key) TakeFetched(fetch.Value);
            }
        }

        void TakeFetched(Task<string> finished)
        {
            try
            {
                SetToken(finished.GetAwaiter().GetResult());
            }
            catch (Exception error)
            {
                RenewalFailure = error;
                StatusChanged?.Invoke();
            }
        }

        void RememberIfUntold(Channel channel)
        {
            if (!channel.OwesReport) return;
            untold.RemoveAll(other => !other.OwesReport);
            untold.Add(channel);
        }

        void End(DecantException why)
        {
            Ended = why;
            Node = null;
            foreach (var channel in channels.Values)
            {
                RememberIfUntold(channel);
                callbacks.Enqueue(() => channel.End(why));
            }
            channels.Clear();
            callbacks.Enqueue(() => connected.Finish(why));
            callbacks.Enqueue(() => ended.Finish(null));
        }
    }
}
