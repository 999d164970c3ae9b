using System;
using System.Net;
using System.Net.Sockets;
using System.Threading.Tasks;

namespace Decant.Tests
{
    /// <summary>Which doors are believed. For these tests, the system trusts the cluster's authority.</summary>
    static class Trust
    {
        public static Pending ACertificateThatTheSystemTrustsIsAccepted() =>
            GameLoop.Connect(config => Unpinned(config, "127.0.0.1", "localhost")).WhenConnected();

        public static Task NotForAnotherNameNorWhenAnotherIsPinned() => Task.WhenAll(
            IsRefused(config => Unpinned(config, "127.0.0.2", "127.0.0.2")),
            IsRefused(config =>
            {
                Unpinned(config, "127.0.0.1", "localhost");
                config.PinnedCertificates = GameLoop.Settings["other_certificate"];
            }));

        internal static async Task IsRefused(Action<Config> adjust)
        {
            var client = GameLoop.Connect(config =>
            {
                config.ConnectTimeout = TimeSpan.FromSeconds(5);
                adjust(config);
            });
            var error = await Check.Fails(client.WhenConnected(), Scope.Session, Code.Unavailable);
            Check.That(error.Message.ToLowerInvariant().Contains("certificate"), error.Message);
        }

        /// <summary>Reaches the cluster's first door under this name, through a relay at this address.</summary>
        static void Unpinned(Config config, string address, string name)
        {
            var door = new Uri(config.Doors[0]);
            var listener = new TcpListener(IPAddress.Parse(address), 0);
            listener.Start();
            Task.Run(async () =>
            {
                while (true)
                {
                    var near = (await listener.AcceptTcpClientAsync()).GetStream();
                    var far = new TcpClient(door.Host, door.Port).GetStream();
                    _ = Task.WhenAny(near.CopyToAsync(far), far.CopyToAsync(near));
                }
            });
            config.Doors = new[] { $"wss://{name}:{((IPEndPoint)listener.LocalEndpoint).Port}" };
            config.PinnedCertificates = null;
        }
    }
}
