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
        public static void ASocketShowsThatItReadsThoughNobodyPolls()
        {
            var listener = new TcpListener(IPAddress.Loopback, 0);
            listener.Start();
            using (new NetSocket($"ws://{listener.LocalEndpoint}/", null))
            using (var door = listener.AcceptTcpClient().GetStream())
            {
                listener.Stop();
                door.ReadTimeout = 30000;
                Upgrade(door);
                Thread.Sleep(2100);
                Write(door, new byte[] { 0x82, 126, 0x20, 0 }.Concat(new byte[0x2000]).ToArray());
                var masked = new BinaryReader(door).ReadBytes(7);
                Check.Same(masked.Take(2), new byte[] { 0x82, 0x81 });
                new FrameWriter().Write(new[] { new ClientFrame.Ping() }, ping => Check.Same(masked[6] ^ masked[2], (int)ping[0]));
            }
        }

        static void Upgrade(Stream door)
        {
            var request = new StreamReader(door);
            while (!string.IsNullOrEmpty(request.ReadLine())) { }
            Write(door, Encoding.ASCII.GetBytes("HTTP/1.1 101 Switching Protocols\r\n\r\n"));
        }

        static void Write(Stream door, byte[] bytes) => door.Write(bytes, 0, bytes.Length);
    }
}
