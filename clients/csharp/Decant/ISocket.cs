using System;

namespace Decant
{
    /// <summary>
    /// A binary WebSocket that starts to connect when it is made. Its members are used on the game's thread, and
    /// none of them may block or throw. Disposing it drops the connection without waiting for the other end.
    /// </summary>
    public interface ISocket : IDisposable
    {
        /// <summary>Whether the connection was made. It stays true after a break.</summary>
        bool HasOpened { get; }

        /// <summary>Why the connection failed or ended; null until then. No message arrives after it is set.</summary>
        string Problem { get; }

        /// <summary>Queues a message.</summary>
        void Send(byte[] message);

        /// <summary>The next whole message that has arrived, or null.</summary>
        byte[] Receive();
    }
}
