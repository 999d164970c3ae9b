using System;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.Diagnostics;
using System.Json;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Decant.Tests
{
    /// <summary>Stands in for an engine: one thread that polls its clients, and runs what is posted to it.</summary>
    sealed class GameLoop : SynchronizationContext
    {
        static readonly ConcurrentQueue<Action> Posted = new ConcurrentQueue<Action>();
        static readonly List<Client> Clients = new List<Client>();

        /// <summary>What testing/e2e says about its cluster.</summary>
        public static JsonValue Settings => JsonValue.Parse(Environment.GetEnvironmentVariable("DECANT_TEST_SETTINGS"));

        public static Client Connect(Action<Config> adjust = null)
        {
            var config = new Config
            {
                Doors = ((JsonArray)Settings["doors"]).Select(door => (string)door).ToArray(),
                Token = Settings["token"],
                PinnedCertificates = Settings["certificate"],
            };
            adjust?.Invoke(config);
            Clients.Add(new Client(config));
            return Clients.Last();
        }

        /// <summary>Gives this thread a synchronization context, as Unity and Godot do.</summary>
        public static void Install() => SetSynchronizationContext(new GameLoop());

        public static void Frame()
        {
            foreach (var client in Clients.ToArray()) client.Poll();
            while (Posted.TryDequeue(out var action)) action();
            Thread.Sleep(5);
        }

        /// <summary>Runs frames until what a test returned is done, if that is a task or a call.</summary>
        public static void Finish(object result)
        {
            var clock = Stopwatch.StartNew();
            var task = result as Task ?? (result as Pending)?.AsTask() ?? Task.CompletedTask;
            while (!task.IsCompleted)
            {
                Check.That(clock.Elapsed.TotalSeconds < 90, "the test is stuck");
                Frame();
            }
            task.Wait();
        }

        public static async Task Until(Func<bool> condition)
        {
            while (!condition()) await Task.Delay(5);
        }

        public override void Post(SendOrPostCallback callback, object state) => Posted.Enqueue(() => callback(state));
    }
}
