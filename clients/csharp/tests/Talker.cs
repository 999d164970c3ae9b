using System;
using System.Collections.Generic;
using System.Json;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Decant.Tests
{
    /// <summary>
    /// Counts aloud in a lobby or a room; see Order and Report in testing/e2e/tests/clients/talk.rs. Its thread has no
    /// synchronization context, so only the library keeps the callbacks on it.
    /// </summary>
    sealed class Talker
    {
        readonly Thread game = Thread.CurrentThread;
        readonly Client client = GameLoop.Connect();
        readonly Channel lobby;
        readonly List<Task> asks = new List<Task>();
        readonly JsonArray heard = new JsonArray(), answered = new JsonArray(), rewinds = new JsonArray();
        int said;

        public Talker(string actor)
        {
            lobby = client.Subscribe(actor);
            lobby.Pushed += (name, body) =>
            {
                CheckThread();
                if (name != "said") return;
                var line = body.As<Said>();
                heard.Add(new JsonArray(line.From, line.Text));
            };
            lobby.Rewound += ran =>
            {
                CheckThread();
                rewinds.Add(new JsonObject { ["ran"] = ran, ["heard"] = heard.Count });
            };
            client.StatusChanged += CheckThread;
            GameLoop.Finish(lobby.WhenJoined());
        }

        /// <summary>Answers each order with a report, until the input ends.</summary>
        public void Obey()
        {
            var isTalking = false;
            for (var order = Task.Run(() => Console.ReadLine()); ; GameLoop.Frame())
            {
                if (isTalking) Say();
                if (!order.IsCompleted) continue;
                if (order.Result == null) return;
                if (order.Result != "Report") isTalking = order.Result == "Talk";
                if (order.Result == "Hush") GameLoop.Finish(Task.WhenAll(asks.Concat(new[] { lobby.Flush().AsTask() })));
                Console.WriteLine(new JsonObject
                {
                    ["name"] = GameLoop.Settings["name"], ["node"] = client.Node, ["said"] = said, ["heard"] = heard,
                    ["answered"] = answered, ["handovers"] = client.Handovers, ["resumes"] = client.Resumes,
                    ["rewinds"] = rewinds,
                }.ToString());
                order = Task.Run(() => Console.ReadLine());
            }
        }

        void Say()
        {
            if (++said % 2 == 0) lobby.Tell("say", new { text = said.ToString() });
            else asks.Add(Ask(said));
        }

        async Task Ask(int number)
        {
            await lobby.Ask<At>("say", new { text = number.ToString() });
            CheckThread();
            answered.Add(number);
        }

        void CheckThread() => Check.That(Thread.CurrentThread == game, "a callback ran on another thread");
    }

    public sealed class Said
    {
        public string From, Text;
    }

    public sealed class At
    {
        public string Node;
    }
}
