using System;
using System.IO;
using System.Linq;
using System.Net;
using System.Net.Security;
using System.Net.Sockets;
using System.Text;
using System.Threading;
using System.Threading.Tasks;

namespace Decant.Sockets
{
    /// <summary>
    /// TCP, TLS and the upgrade to a WebSocket. ClientWebSocket would do all three, but in .NET Standard 2.0 it
    /// can't be told to trust a cluster's own certificate.
    /// </summary>
    internal static class Handshake
    {
        const int MaxHeaderBytes = 16 << 10;
        /// <summary>How long one of a name's addresses is tried before the next is tried beside it.</summary>
        const int HeadStartMs = 250;

        /// <summary>Cancelling closes the connection, during the handshake and at any time after it.</summary>
        public static async Task<Stream> Open(Uri url, RemoteCertificateValidationCallback trust, CancellationToken close)
        {
            var isSecure = url.Scheme == "wss";
            var socket = await Connect(url.DnsSafeHost, url.Port < 0 ? (isSecure ? 443 : 80) : url.Port, close);
            Stream stream = new NetworkStream(socket, ownsSocket: true);
            if (isSecure)
            {
                var tls = new SslStream(stream, false, trust);
                await tls.AuthenticateAsClientAsync(url.DnsSafeHost);
                stream = tls;
            }
            await Upgrade(stream, url);
            return stream;
        }

        /// <summary>Races the host's addresses, since a phone may have one family of them that goes nowhere.</summary>
        static async Task<Socket> Connect(string host, int port, CancellationToken close)
        {
            var addresses = await Dns.GetHostAddressesAsync(host);
            var winner = new TaskCompletionSource<Socket>();
            var attempts = addresses.Select(async (address, rank) =>
            {
                await Task.Delay(rank * HeadStartMs, close);
                if (winner.Task.IsCompleted) return;
                var socket = new Socket(address.AddressFamily, SocketType.Stream, ProtocolType.Tcp) { NoDelay = true };
                close.Register(socket.Dispose);
                await Task.Factory.FromAsync(socket.BeginConnect, socket.EndConnect, address, port, null);
                if (!winner.TrySetResult(socket)) socket.Dispose();
            });
            var all = Task.WhenAll(attempts);
            await Task.WhenAny(winner.Task, all);
            if (winner.Task.IsCompleted) return winner.Task.Result;
            await all;
            throw new IOException($"{host} has no address");
        }

        static async Task Upgrade(Stream stream, Uri url)
        {
            var request = Encoding.ASCII.GetBytes(
                $"GET {url.PathAndQuery} HTTP/1.1\r\nHost: {url.Authority}\r\n" +
                "Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n" +
                $"Sec-WebSocket-Key: {Convert.ToBase64String(Guid.NewGuid().ToByteArray())}\r\n\r\n");
            await stream.WriteAsync(request, 0, request.Length);

            // A door sends no frame before the client's hello, so this can't read past the header.
            var buffer = new byte[MaxHeaderBytes];
            var response = "";
            while (!response.Contains("\r\n\r\n"))
            {
                var length = await stream.ReadAsync(buffer, 0, buffer.Length - response.Length);
                if (length == 0) throw new IOException("the answer to the WebSocket's upgrade has no end");
                response += Encoding.ASCII.GetString(buffer, 0, length);
            }
            var status = response.Split('\r')[0];
            if (status.Split(' ').ElementAtOrDefault(1) != "101") throw new IOException($"the answer was {status}");
        }
    }
}
