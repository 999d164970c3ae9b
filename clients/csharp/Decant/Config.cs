using System;
using System.Collections.Generic;
using System.Threading.Tasks;

namespace Decant
{
    /// <summary>How to reach a cluster.</summary>
    public sealed class Config
    {
        /// <summary>Some wss:// or ws:// URLs. The cluster names more once one of them has answered.</summary>
        public IReadOnlyList<string> Doors { get; set; }

        /// <summary>The signed token.</summary>
        public string Token { get; set; }

        /// <summary>
        /// Fetches a new token, whenever the door says that the old one is about to expire. If it fails, it is
        /// called again at the door's next reminder. Without it, call <see cref="Client.SetToken"/> in time.
        /// It is also called if the old one is denied on a later connection, and then has 10 s to save the session.
        /// What it brings is dropped if another token was set meanwhile.
        /// </summary>
        public Func<Task<string>> RenewToken { get; set; }

        /// <summary>
        /// The doors' own certificates as PEM text, if no authority that the system trusts has signed them. Only
        /// these are then accepted, whatever names and dates they have.
        /// </summary>
        public string PinnedCertificates { get; set; }

        /// <summary>Opens a WebSocket, on a platform where .NET has no sockets, such as Unity's WebGL.</summary>
        public Func<string, ISocket> OpenSocket { get; set; }

        /// <summary>How long the first connection may take, while the game polls. Later ones are tried for ever.</summary>
        public TimeSpan ConnectTimeout { get; set; } = TimeSpan.FromSeconds(15);

        /// <summary>How quickly to notice a dead connection.</summary>
        public Timing Timing { get; set; } = new Timing();
    }

    /// <summary>How quickly to notice a dead connection. The kernel of a dead node sends no reset.</summary>
    public sealed class Timing
    {
        /// <summary>Silence before a ping, while something is unacknowledged or unanswered.</summary>
        public TimeSpan Busy { get; set; } = TimeSpan.FromMilliseconds(700);

        /// <summary>
        /// The same otherwise. A client that only listens dials another door after this and <see cref="Patience"/>.
        /// Once it has pinged, the door's heartbeats take the place of its pings.
        /// </summary>
        public TimeSpan Idle { get; set; } = TimeSpan.FromSeconds(2);

        /// <summary>Silence after a ping before another connection is dialled beside it. It can double.</summary>
        public TimeSpan Patience { get; set; } = TimeSpan.FromMilliseconds(1500);

        /// <summary>How long a door has to open a new connection, and then to welcome it. It grows likewise.</summary>
        public TimeSpan Dial { get; set; } = TimeSpan.FromSeconds(3);
    }
}
