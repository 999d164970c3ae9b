using System;
using System.Collections.Generic;
using System.Linq;
using System.Text;
using System.Threading;
using System.Threading.Tasks;
using Decant.Sockets;

namespace Decant.Tests
{
    /// <summary>What the calls promise, on a healthy cluster of the arcade.</summary>
    static class Calls
    {
        static object Line(object text) => new { text = text.ToString() };

        public static async Task ConnectingSaysWhyItFailed()
        {
            var refused = GameLoop.Connect(config => config.Token = "bad");
            var answer = refused.Join("lobby/main").Ask("say", Line("hi"));
            await Check.Fails(refused.WhenConnected(), Scope.Session, Code.Denied);
            await Check.Fails(answer, Scope.Session, Code.Denied);
            await Trust.IsRefused(config => config.PinnedCertificates = null);
            Check.Throws<ArgumentException>(() => GameLoop.Connect(config => config.Doors = new[] { "https://a" }));
        }

        public static void ALoadingScreenDoesNotCountAgainstTheTimeToConnect()
        {
            var client = GameLoop.Connect(config => config.ConnectTimeout = TimeSpan.FromSeconds(5));
            var answer = client.Join("lobby/loading").Ask("say", Line("hi"));
            Thread.Sleep(5100);
            GameLoop.Finish(answer);
        }

        public static async Task AFailureCostsOnlyItsOwnMessageOrChannel()
        {
            var client = GameLoop.Connect();
            await Check.Fails(client.Join("player/other").WhenJoined(), Scope.Channel, Code.Denied);
            Check.Throws<ArgumentException>(() => client.Join("lobby"));
            Check.Throws<ArgumentException>(() => client.Join("/coach/other/room"));
            await Check.Fails(client.Join("/coach/other/room/7").WhenJoined(), Scope.Channel, Code.Denied);
            Check.Throws<ArgumentException>(() => client.Join("lobby/a\n"));

            var lobby = client.Join("lobby/failures");
            var failed = new List<object>();
            lobby.TellFailed += (seq, error) => failed.Add($"{seq} {error.Code}");
            await Check.Fails(lobby.Ask("shout"), Scope.Message, Code.Unknown);
            await Check.Fails(lobby.Ask("say", Line(new string('x', 1 << 20))), Scope.Message, Code.TooLarge);
            Check.Same(lobby.Tell("say", new { text = 7 }), 2);
            var answer = lobby.Ask<At>("say", Line("still here"));
            await lobby.Leave();
            Check.Same((await answer).Node, "n1");
            Check.Same(failed, new[] { "2 Malformed" });
            Check.Same(Check.Throws<DecantException>(() => lobby.Tell("say", Line("late"))).Code, Code.Left);
            await client.Close();
            Check.Same(Check.Throws<DecantException>(() => client.Join("lobby/late")).Scope, Scope.Session);
        }

        /// <summary>Keeps what is sent, with one character for each byte.</summary>
        sealed class Tapped : ISocket
        {
            public ISocket Inner;
            public StringBuilder Sent;

            public bool HasOpened => Inner.HasOpened;
            public string Problem => Inner.Problem;
            public byte[] Receive() => Inner.Receive();
            public void Dispose() => Inner.Dispose();

            public void Send(byte[] message)
            {
                Sent.Append(message.Select(it => (char)it).ToArray());
                Inner.Send(message);
            }
        }

        /// <summary>To an <c>Option</c> of a struct with defaults, {} is <c>Some</c>. The arcade has none, so this looks at the bytes.</summary>
        public static async Task ABodyOfNullIsNotAnEmptyMap()
        {
            var sent = new StringBuilder();
            var client = GameLoop.Connect(config => config.OpenSocket =
                url => new Tapped { Inner = new NetSocket(url, Pins.From(config.PinnedCertificates)), Sent = sent });
            var lobby = client.Join("lobby/null");
            await Check.Fails(lobby.Ask("without"), Scope.Message, Code.Unknown);
            await Check.Fails(lobby.Ask("with_null", null), Scope.Message, Code.Unknown);
            Check.That(sent.ToString().Contains("without\u0001\u0080"), "no body is not {}");
            Check.That(sent.ToString().Contains("with_null\u0001\u00c0"), "null is not nil");
        }

        public static async Task AnAnswerOfErrFailsItsAsk()
        {
            var shop = GameLoop.Connect().Join("shop/csharp");
            Check.Same(await shop.Ask<int>("buy", 3), 3);
            foreach (var ask in new Pending[] { shop.Ask("buy", 1000), shop.Ask<At>("buy", 1000) })
            {
                await Task.WhenAny(ask.AsTask());
                var refusal = Check.Throws<AnswerException>(() => ask.GetAwaiter().GetResult());
                Check.Same(refusal.Error.As<string>(), "too dear");
            }
        }

        public static async Task ACloseTellsAnAskThatHasRunFromOneThatHasNot()
        {
            var shop = GameLoop.Connect().Join("shop/csharp-offended");
            Pending ran = shop.Ask("offend"), late = shop.Ask("buy", 1);
            await Check.Fails(ran, Scope.Message, Code.Ended);
            await Check.Fails(late, Scope.Channel, Code.Ended);
        }

        public static async Task ClosingFailsIfAMessageNeverRan()
        {
            var client = GameLoop.Connect();
            var shop = client.Join("shop/csharp-closing");
            shop.Tell("shut");
            shop.Tell("buy", 1);
            await Check.Fails(client.Close(), Scope.Channel, Code.Ended);
        }

        public static async Task ClosingFailsForAChannelThatHasEndedBeforeUnlessATaskHasSaidSo()
        {
            foreach (var flushes in new[] { false, true })
            {
                var client = GameLoop.Connect();
                var shop = client.Join($"shop/csharp-ended-{flushes}");
                shop.Tell("shut");
                shop.Tell("buy", 1);
                await GameLoop.Until(() => shop.Ended != null);
                await Check.Fails(flushes ? shop.Flush() : client.Close(), Scope.Channel, Code.Ended);
                await client.Close();
            }
        }

        public static async Task ASenderSeesItsBacklogAndClosingSendsTheRest()
        {
            var heard = new List<string>();
            var listening = GameLoop.Connect().Subscribe("lobby/flood");
            listening.Pushed += (name, body) => heard.Add(body.As<Said>().Text);
            await listening.WhenJoined();
            var speaker = GameLoop.Connect();
            var lobby = speaker.Join("lobby/flood");
            var lines = Enumerable.Range(0, 3000).Select(number => number.ToString()).ToList();
            foreach (var line in lines)
            {
                Check.Same(lobby.IsBacklogged, int.Parse(line) >= 1024);
                lobby.Tell("say", Line(line));
            }
            await speaker.Close();
            await GameLoop.Until(() => heard.Count >= lines.Count);
            Check.Same(heard, lines);
        }

        public static async Task LargeMessagesAreSplitOverWebSocketMessagesThatTheDoorAccepts()
        {
            var client = GameLoop.Connect();
            var text = new string('x', 700000);
            await Task.WhenAll("ab".Select(key => client.Join($"lobby/{key}").Ask("say", Line(text)).AsTask()));
            Check.Same(client.Resumes, 0);
        }

        public static async Task AQuietClientAnswersPingsAndIsNeverAway()
        {
            var room = GameLoop.Connect().Subscribe("room/quiet");
            int steps = 0, ticks = 0;
            room.Pushed += (name, body) =>
            {
                if (name == "stepped") steps++;
                if (name == "tick") ticks++;
            };
            await GameLoop.Until(() => ticks >= 7);
            // The room sends a player's piece when it arrives, and again whenever it is away or back.
            Check.Same(steps, 1);
        }

        public static void NothingReachesTheGameOutsidePollAndAListenersErrorLosesNothing()
        {
            var client = GameLoop.Connect();
            var lobby = client.Subscribe("lobby/clumsy");
            GameLoop.Finish(lobby.WhenJoined());
            var heard = new List<string>();
            lobby.Pushed += (name, body) =>
            {
                heard.Add(body.As<Said>().Text);
                if (heard.Count == 1) throw new DivideByZeroException();
            };
            lobby.Tell("say", Line(1));
            var answer = lobby.Ask("say", Line(2));
            // This is longer than a silent door is given, so it also shows that a stall costs no connection.
            Thread.Sleep(3000);
            Check.That(heard.Count == 0 && !answer.IsCompleted, "something happened without a poll");
            Check.Throws<DivideByZeroException>(() => GameLoop.Finish(answer));
            GameLoop.Finish(GameLoop.Until(() => answer.IsCompleted && heard.Count >= 2));
            Check.Same(heard, new[] { "1", "2" });
            Check.Same(client.Resumes, 0);

            var elsewhere = new Thread(() => heard.Add(Check.Throws<InvalidOperationException>(client.Poll).Message));
            elsewhere.Start();
            elsewhere.Join();
            var unanswered = lobby.Ask("say", Line(3));
            client.Dispose();
            Check.That(client.Ended != null && unanswered.IsFaulted, "disposing left a task waiting");
        }
    }

    /// <summary>A program of its own, so that it starts while its short-lived token is good.</summary>
    static class Renewal
    {
        public static async Task ATokenIsRenewedOnTheOpenConnection()
        {
            var client = GameLoop.Connect(config =>
            {
                config.Token = GameLoop.Settings["short_token"];
                config.RenewToken = () => Task.Run(() => (string)GameLoop.Settings["token"]);
            });
            await GameLoop.Until(() => client.Renewals == 1 || client.Ended != null);
            client.SetToken("bad");
            await GameLoop.Until(() => client.RenewalFailure != null || client.Ended != null);
            await client.Join("lobby/renewed").Ask("say", new { text = "hi" });
            Check.Same(client.Resumes, 0);
        }
    }
}
