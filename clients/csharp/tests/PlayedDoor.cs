using System;
using System.Collections.Generic;
using System.Threading;
using System.Threading.Tasks;

namespace Decant.Tests
{
    /// <summary>The client against a door that the test plays.</summary>
    sealed class PlayedDoor : ISocket
    {
        /// <summary>The first delivery of channel 1: a push called m, and the answer to its first ask.</summary>
        static readonly byte[] Push = { 0x86, 1, 1, 0, 1, 0x6d, 1, 0 }, Answer = { 0x84, 1, 1, 1, 1, 1, 0 };

        readonly Queue<byte[]> messages = new Queue<byte[]>();
        readonly List<byte> sent = new List<byte>();
        readonly Client client;
        readonly Channel room, hall;

        PlayedDoor(Func<Task<string>> renewToken = null)
        {
            client = new Client(new Config { Doors = new[] { "ws://door" }, Token = "t", OpenSocket = url => this, RenewToken = renewToken });
            room = client.Subscribe("room/1");
            hall = client.Join("hall/1");
            Say(new byte[] { 0x81, 1, 0x6e, 0, 0x80, 0x80, 2 }, new byte[] { 0x82, 1, 77 }, new byte[] { 0x82, 2, 78 });
        }

        public bool HasOpened => true;
        public string Problem => null;
        public void Send(byte[] message) => sent.AddRange(message);
        public byte[] Receive() => messages.Count > 0 ? messages.Dequeue() : null;
        public void Dispose() { }

        void Say(params byte[][] frames)
        {
            foreach (var frame in frames) messages.Enqueue(frame);
            client.Poll();
        }

        static string RefusalOf(Channel channel)
        {
            var error = Check.Throws<DecantException>(() => channel.Tell("m"));
            return $"{error.Scope} {error.Code}";
        }

        public static void ATraceparentGoesJustBeforeItsMessageAndABadOneIsRefused()
        {
            const string traceparent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";
            var door = new PlayedDoor();
            door.sent.Clear();
            Check.Throws<ArgumentException>(() => door.room.TraceNext(traceparent + "\n"));
            door.room.TraceNext(traceparent).Tell("m", 1);
            door.room.Tell("m", 2);
            var trace = "20 01 37" + BitConverter.ToString(System.Text.Encoding.ASCII.GetBytes(traceparent)).Replace("-", "");
            Check.Same(door.sent.ToArray(), Cases.FromHex(trace + "04 01 01 00 01 6d 01 01 04 01 02 00 01 6d 01 02"));
        }

        public static void ASendJustBeforeTheGameHearsOfACloseGetsTheReasonOfThat()
        {
            var door = new PlayedDoor();
            var refusals = new List<string>();
            door.room.Pushed += (name, body) => refusals.Add(RefusalOf(door.room));
            door.Say(Push, new byte[] { 0x87, 1, 0, (byte)Code.Ended, 0 });

            var banned = new PlayedDoor();
            banned.room.Pushed += (name, body) => refusals.Add(RefusalOf(banned.room));
            banned.room.Closed += why => refusals.Add(RefusalOf(banned.hall));
            banned.Say(Push, new byte[] { 0x8b, (byte)Code.Denied, 0 });
            Check.Same(refusals, new[] { "Channel Ended", "Session Denied", "Session Denied" });
        }

        /// <summary>On Mono a task shows the fault only if it was awaited under another context than that of the poll.</summary>
        public static void AllWhoAwaitOneCallGoOnInsidePollAndBeforeLaterPushes()
        {
            foreach (var context in new[] { null, new GameLoop() })
            {
                var door = new PlayedDoor();
                var order = new List<string>();
                door.room.Pushed += (name, body) => order.Add("push");
                var answer = door.room.Ask<int>("m");
                Func<string, Task> wait = async name => order.Add($"{name} got {await answer}");
                SynchronizationContext.SetSynchronizationContext(context);
                wait("first");
                wait("second");
                SynchronizationContext.SetSynchronizationContext(null);
                door.Say(Answer, new byte[] { 0x86, 1, 2, 1, 1, 0x6d, 1, 0 });
                Check.Same(order, new[] { "first got 0", "second got 0", "push" });
            }
        }

        public static void EachReminderBeginsAFetchAndALateOneReplacesNoNewerToken()
        {
            var fetches = new List<TaskCompletionSource<string>>();
            var door = new PlayedDoor(() =>
            {
                fetches.Add(new TaskCompletionSource<string>());
                return fetches[fetches.Count - 1].Task;
            });
            door.Say(new byte[] { 0x8e, 60 }, new byte[] { 0x8e, 40 });
            door.sent.Clear();
            fetches[1].SetResult("b");
            door.Say();
            fetches[0].SetResult("a");
            door.Say();
            Check.Same(door.sent.ToArray(), Cases.FromHex("09 01 62"));
        }

        public static void APauseInPollingTakesNoneOfAFetchsTime()
        {
            var door = new PlayedDoor(() => new TaskCompletionSource<string>().Task);
            var denied = new byte[] { 0x8b, (byte)Code.Denied, 0 };
            door.Say(new byte[] { 0x8e, 0 }, denied);
            Thread.Sleep(10100);
            door.sent.Clear();
            while (door.sent.Count == 0) door.Say();
            door.Say(denied);
            Check.That(door.client.Ended == null, "the session has ended");
        }

        public static void ACallFailsAsItsTaskDoesAndNeverBlocks()
        {
            var door = new PlayedDoor();
            var answer = door.room.Ask<string>("m");
            var task = answer.AsTask();
            Check.Throws<InvalidOperationException>(() => answer.GetResult());
            door.Say(Answer);
            Check.Throws<FormatException>(() => answer.GetResult());
            Check.That(task.Exception.InnerException is FormatException, "the task lacks the failure");
        }
    }
}
