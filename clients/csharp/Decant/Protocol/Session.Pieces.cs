using System;
using System.Collections.Generic;
using System.IO;
using Decant.Wire;

namespace Decant.Protocol
{
    // Putting a large delivery together from its pieces.
    internal sealed partial class Session
    {
        /// <summary>The pieces that have come on one connection.</summary>
        sealed class Download
        {
            public readonly MemoryStream Bytes = new MemoryStream();
            public long Link;
            public double PingAt;
        }

        readonly List<Download> downloads = new List<Download>();

        bool IsRead(long link) => current?.Link == link || overlapping == link;

        /// <summary>Gives the delivery for its last piece, any other frame as it is, and null if the pieces make no delivery.</summary>
        DoorFrame Assemble(double now, long link, DoorFrame frame)
        {
            Download download = null;
            for (var index = downloads.Count - 1; index >= 0; index--)
            {
                if (!IsRead(downloads[index].Link)) downloads.RemoveAt(index);
                else if (downloads[index].Link == link) download = downloads[index];
            }
            if (!(frame is DoorFrame.Piece piece) || !IsRead(link)) return frame;
            if (download == null) downloads.Add(download = new Download { Link = link, PingAt = now + SignOfLife.EveryMs });
            download.Bytes.Write(piece.Bytes, 0, piece.Bytes.Length);
            if (piece.Last)
            {
                downloads.Remove(download);
                return ReadDelivery(download.Bytes.ToArray());
            }
            if (download.PingAt <= now)
            {
                download.PingAt = now + SignOfLife.EveryMs;
                frames.Add(new Addressed { Link = link, Frame = new ClientFrame.Ping() });
            }
            return frame;
        }

        static DoorFrame ReadDelivery(byte[] bytes)
        {
            try
            {
                var all = FrameReader.ReadAll(bytes);
                return all.Count == 1 && (all[0] is DoorFrame.Delivery || all[0] is DoorFrame.View) ? all[0] : null;
            }
            catch (FormatException)
            {
                return null;
            }
        }
    }
}
