using System;
using System.IO;
using System.Linq;
using System.Net;
using System.Net.Sockets;
using System.Text;
using System.Threading;
using Decant.Sockets;
using Decant.Wire;

namespace Decant.Tests
{
    /// <summary>The library's own socket, against a door on this machine that the test plays.</summary>
    static class Reading
    {
        const int PatienceMs = 30000;

        public static void ASocketShowsThatItReadsThoughNobodyPolls() => Play((socket, door) =>
        {
            Thread.Sleep(2100);
            Write(door, new byte[] { 0x82, 126, 0x20, 0 }.Concat(new byte[0x2000]).ToArray());
            new FrameWriter().Write(new[] { new ClientFrame.Ping() }, ping => Expect(door, new byte[] { 0x82, 0x81 }, ping));
        });

        public static void AMessageComesWholeThoughAPingIsBetweenItsFragments() => Play((socket, door) =>
        {
            byte[] frames = { 0x02, 1, 7, 0x89, 2, 4, 5, 0x00, 0, 0x80, 127, 0, 0, 0, 0, 0, 0, 0, 1, 8, 0x82, 1, 9, 0x88, 0 };
            foreach (var one in frames.Take(7)) door.WriteByte(one);
            Expect(door, new byte[] { 0x8a, 0x82 }, new byte[] { 4, 5 });
            Write(door, frames.Skip(7).ToArray());
            Check.That(SpinWait.SpinUntil(() => socket.Problem != null, PatienceMs), "the close wasn't noticed");
            Check.Same(socket.Problem, "the door closed the connection");
            Check.Same(new[] { socket.Receive(), socket.Receive() }, new[] { new byte[] { 7, 8 }, new byte[] { 9 } });
        });

        public static void MessagesOfEachLengthAreSent() => Play((socket, door) =>
        {
            var messages = new[] { 125, 126, 65536 }.Select(length => Enumerable.Range(0, length).Select(it => (byte)it).ToArray()).ToArray();
            foreach (var message in messages) socket.Send(message);
            Expect(door, new byte[] { 0x82, 0xfd }, messages[0]);
            Expect(door, new byte[] { 0x82, 0xfe, 0, 126 }, messages[1]);
            Expect(door, new byte[] { 0x82, 0xff, 0, 0, 0, 0, 0, 1, 0, 0 }, messages[2]);
        });

        public static void TheWriterOfADisposedSocketEndsWithoutATimer() => Play((socket, door) =>
        {
            socket.Dispose();
            Check.That(SpinWait.SpinUntil(() => socket.Write(new Framing(door)).IsCompleted, PatienceMs), "it waits");
        });

        static void Play(Action<NetSocket, Stream> story)
        {
            var listener = new TcpListener(IPAddress.Loopback, 0);
            listener.Start();
            using (var socket = new NetSocket($"ws://{listener.LocalEndpoint}/", null))
            using (var door = listener.AcceptTcpClient().GetStream())
            {
                listener.Stop();
                door.ReadTimeout = PatienceMs;
                var request = new StreamReader(door);
                while (!string.IsNullOrEmpty(request.ReadLine())) { }
                Write(door, Encoding.ASCII.GetBytes("HTTP/1.1 101 Switching Protocols\r\n\r\n"));
                // A door says nothing before the client has.
                socket.Send(new byte[] { 1 });
                Expect(door, new byte[] { 0x82, 0x81 }, new byte[] { 1 });
                story(socket, door);
            }
        }

        static void Expect(Stream door, byte[] head, byte[] payload)
        {
            var reader = new BinaryReader(door);
            Check.Same(reader.ReadBytes(head.Length), head);
            var mask = reader.ReadBytes(4);
            Check.Same(reader.ReadBytes(payload.Length).Select((it, index) => (byte)(it ^ mask[index % 4])).ToArray(), payload);
        }

        static void Write(Stream door, byte[] bytes) => door.Write(bytes, 0, bytes.Length);
    }
}
