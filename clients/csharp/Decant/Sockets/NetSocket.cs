using System;
using System.Collections.Concurrent;
using System.Diagnostics;
using System.IO;
using System.Net.Security;
using System.Threading;
using System.Threading.Tasks;
using Decant.Protocol;
using Decant.Wire;

namespace Decant.Sockets
{
    /// <summary>A WebSocket on a stream of .NET's, which is read and written on the thread pool.</summary>
    internal sealed class NetSocket : ISocket
    {
        struct Frame
        {
            public Opcode Opcode;
            public byte[] Payload;
        }

        static readonly TimeSpan TimeForLastWords = TimeSpan.FromSeconds(1);

        readonly ConcurrentQueue<byte[]> incoming = new ConcurrentQueue<byte[]>();
        readonly ConcurrentQueue<Frame> outgoing = new ConcurrentQueue<Frame>();
        readonly SemaphoreSlim outgoingCount = new SemaphoreSlim(0);
        readonly CancellationTokenSource disposed = new CancellationTokenSource();
        readonly Stopwatch clock = Stopwatch.StartNew();
        /// <summary>Stands in for the session's while the game doesn't poll, so it waits longer than that. Lock it.</summary>
        readonly SignOfLife signOfLife = new SignOfLife(2 * SignOfLife.EveryMs);
        volatile bool hasOpened;
        volatile string problem;

        /// <summary>Task.Run leaves the engine's synchronization context, so no await here waits for a frame.</summary>
        public NetSocket(string url, RemoteCertificateValidationCallback trust) => Task.Run(() => Run(url, trust));

        public bool HasOpened => hasOpened;
        public string Problem => problem;

        public void Send(byte[] message)
        {
            lock (signOfLife) signOfLife.Give(clock.Elapsed.TotalMilliseconds);
            Enqueue(Opcode.Binary, message);
        }

        public byte[] Receive() => Take(incoming);

        public void Dispose() => Task.Run(() => disposed.Cancel());

        static T Take<T>(ConcurrentQueue<T> queue) => queue.TryDequeue(out var first) ? first : default(T);

        void Enqueue(Opcode opcode, byte[] payload)
        {
            outgoing.Enqueue(new Frame { Opcode = opcode, Payload = payload });
            outgoingCount.Release();
        }

        async Task Run(string url, RemoteCertificateValidationCallback trust)
        {
            try
            {
                using (var stream = await Handshake.Open(new Uri(url), trust, disposed.Token))
                {
                    var socket = new Framing(stream);
                    hasOpened = true;
                    _ = Write(socket);
                    await Read(socket);
                    problem = "the door closed the connection";
                }
            }
            catch (Exception error)
            {
                problem = error.GetBaseException().Message;
            }
        }

        async Task Read(Framing socket)
        {
            var message = new MemoryStream();
            var next = Opcode.Binary;
            while (true)
            {
                var head = await socket.ReadHead();
                var isPart = head.Opcode == next;
                if (!isPart && head.Opcode != Opcode.Ping && head.Opcode != Opcode.Pong) return;
                var payload = isPart ? message : new MemoryStream();
                for (var left = head.Length; left > 0;)
                {
                    var count = await socket.ReadSome(payload, left);
                    left -= count;
                    PingIfDue(count);
                }
                if (head.Opcode == Opcode.Ping) Enqueue(Opcode.Pong, payload.ToArray());
                if (!isPart) continue;
                next = head.IsLast ? Opcode.Binary : Opcode.Continuation;
                if (!head.IsLast) continue;
                incoming.Enqueue(message.ToArray());
                message.SetLength(0);
            }
        }

        void PingIfDue(int bytesRead)
        {
            lock (signOfLife)
            {
                signOfLife.Hear(clock.Elapsed.TotalMilliseconds, bytesRead);
                if (!signOfLife.IsDue) return;
            }
            new FrameWriter().Write(new[] { new ClientFrame.Ping() }, Send);
        }

        internal async Task Write(Framing socket)
        {
            try
            {
                while (true)
                {
                    await outgoingCount.WaitAsync(disposed.Token);
                    var frame = Take(outgoing);
                    await socket.Write(frame.Opcode, frame.Payload);
                }
            }
            catch (Exception error)
            {
                // The game may be exiting, and Mono can crash if its first timer starts then.
                if (disposed.IsCancellationRequested) return;
                // The reader may not meet this break. If it does, it first reads the door's last words.
                await Task.Delay(TimeForLastWords);
                problem = problem ?? error.GetBaseException().Message;
            }
        }
    }
}
