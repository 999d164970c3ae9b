using System;
using System.Collections.Generic;
using System.Linq;
using Decant.Wire;

namespace Decant.Protocol
{
    /// <summary>A session's channels, and the window that they share.</summary>
    internal sealed class Channels
    {
        /// <summary>A door stops reading, pings included, beyond 2 MiB. This leaves room for its way of counting.</summary>
        const int WindowBytes = 1536 << 10;

        readonly SortedDictionary<long, ChannelState> states = new SortedDictionary<long, ChannelState>();
        /// <summary>The channels with something to send, which take turns.</summary>
        readonly Queue<ChannelState> line = new Queue<ChannelState>();
        readonly HashSet<ChannelState> inLine = new HashSet<ChannelState>();
        Amount window, inFlight;
        long lastChannel;
        int expecting, unreported, overlapping;

        public bool IsExpecting => expecting > 0;
        public bool HasUnreported => unreported > 0;
        public bool HasOverlap => overlapping > 0;

        public ChannelState Add(string actor, bool subscribe)
        {
            var state = new ChannelState(++lastChannel, actor, subscribe);
            states.Add(state.Channel, state);
            Count(state, 1);
            return state;
        }

        public void Remove(ChannelState state)
        {
            states.Remove(state.Channel);
            Count(state, -1);
        }

        public ChannelState Find(long channel) => states.TryGetValue(channel, out var state) ? state : null;

        /// <summary>Every change to an open channel goes through here, to keep the sums and the line right.</summary>
        public T Update<T>(ChannelState state, Func<T> change)
        {
            Count(state, -1);
            var result = change();
            Count(state, 1);
            if (Sendable(state) != null && inLine.Add(state)) line.Enqueue(state);
            return result;
        }

        public void Change(ChannelState state, Action change) => Update(state, () =>
        {
            change();
            return true;
        });

        /// <summary>Starts every channel afresh on a new connection.</summary>
        public List<ClientFrame> OpenAll(long windowMessages, bool overlaps)
        {
            window = new Amount(windowMessages, WindowBytes);
            return states.Values.Select(state => Update(state, () => state.Open(overlaps))).ToList();
        }

        /// <summary>Acknowledges every delivery that no message has.</summary>
        public List<ClientFrame> AcknowledgeAll() =>
            states.Values.Where(state => state.HasUnreported).Select(state => Update(state, state.AckFrame)).ToList();

        /// <summary>The next message that the window has room for, or a leave, or null.</summary>
        public ClientFrame NextFrame()
        {
            while (line.Count > 0)
            {
                var state = line.Peek();
                var next = states.ContainsKey(state.Channel) ? Sendable(state) : null;
                if (next != null && !inFlight.HasRoom(next.Value, window)) return null;
                inLine.Remove(line.Dequeue());
                if (next != null) return Update(state, state.NextFrame);
            }
            return null;
        }

        /// <summary>One channel gets half of the window, so that a stuck actor doesn't block the others.</summary>
        Amount? Sendable(ChannelState state)
        {
            var next = state.NextAmount();
            var share = new Amount(Math.Min(window.Messages / 2, state.Window), window.Bytes / 2);
            return next != null && state.InFlight.HasRoom(next.Value, share) ? next : null;
        }

        void Count(ChannelState state, int sign)
        {
            inFlight = inFlight.Plus(state.InFlight, sign);
            if (state.IsExpecting) expecting += sign;
            if (state.HasUnreported) unreported += sign;
            if (state.Overlap != null) overlapping += sign;
        }
    }
}
