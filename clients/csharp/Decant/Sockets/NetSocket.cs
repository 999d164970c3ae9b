using System;
using System.Collections.Concurrent;
using System.Diagnostics;
using System.IO;
using System.Net.Security;
using System.Net.WebSockets;
using System.Threading;
using System.Threading.Tasks;
using Decant.Protocol;
using Decant.Wire;

namespace Decant.Sockets
{
    /// <summary>A WebSocket of .NET's, which is read and written on the thread pool.</summary>
    internal sealed class NetSocket : ISocket
    {
        const int BufferBytes = 16 << 10;
        static readonly TimeSpan TimeForLastWords = TimeSpan.FromSeconds(1);

        readonly ConcurrentQueue<byte[]> incoming = new ConcurrentQueue<byte[]>();
        readonly ConcurrentQueue<byte[]> outgoing = new ConcurrentQueue<byte[]>();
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
            outgoing.Enqueue(message);
            outgoingCount.Release();
        }

        public byte[] Receive() => Take(incoming);

        public void Dispose() => Task.Run(() => disposed.Cancel());

        static byte[] Take(ConcurrentQueue<byte[]> queue) => queue.TryDequeue(out var message) ? message : null;

        async Task Run(string url, RemoteCertificateValidationCallback trust)
        {
            try
            {
                using (var stream = await Handshake.Open(new Uri(url), trust, disposed.Token))
                using (var socket = WebSocket.CreateClientWebSocket(
                    stream, null, BufferBytes, BufferBytes, Timeout.InfiniteTimeSpan, false,
                    WebSocket.CreateClientBuffer(BufferBytes, BufferBytes)))
                {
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

        async Task Read(WebSocket socket)
        {
            var buffer = new ArraySegment<byte>(new byte[BufferBytes]);
            var message = new MemoryStream();
            while (true)
            {
                var part = await socket.ReceiveAsync(buffer, CancellationToken.None);
                if (part.MessageType != WebSocketMessageType.Binary) return;
                message.Write(buffer.Array, 0, part.Count);
                PingIfDue(part.Count);
                if (!part.EndOfMessage) continue;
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

        async Task Write(WebSocket socket)
        {
            try
            {
                while (true)
                {
                    await outgoingCount.WaitAsync(disposed.Token);
                    var bytes = new ArraySegment<byte>(Take(outgoing));
                    await socket.SendAsync(bytes, WebSocketMessageType.Binary, true, CancellationToken.None);
                }
            }
            catch (Exception error)
            {
                // The reader may not meet this break. If it does, it first reads the door's last words.
                await Task.Delay(TimeForLastWords);
                problem = problem ?? error.GetBaseException().Message;
            }
        }
    }
}
