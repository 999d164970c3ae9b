using System;
using System.Collections.Generic;
using System.Linq;
using Decant.Wire;

namespace Decant.Protocol
{
    /// <summary>A session's channels, and the window that they share.</summary>
    internal sealed class Channels
    {
        readonly SortedDictionary<long, ChannelState> states = new SortedDictionary<long, ChannelState>();
        /// <summary>The channels with something to send, which take turns.</summary>
        readonly Queue<ChannelState> line = new Queue<ChannelState>();
        readonly HashSet<ChannelState> inLine = new HashSet<ChannelState>();
        /// <summary>Those whose next message only lacks room in the window. They have asked for credit meanwhile.</summary>
        readonly Queue<ChannelState> shortOfRoom = new Queue<ChannelState>();
        readonly HashSet<ChannelState> inShortOfRoom = new HashSet<ChannelState>();
        long lastChannel, inWindow;
        int expecting, unreported, overlapping;

        /// <summary>What the present connection's welcome has granted.</summary>
        public long Window { get; set; }
        public IEnumerable<ChannelState> All => states.Values;
        public long FreeRoom => Window - inWindow;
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
            if (state.HasUnsent && inLine.Add(state)) line.Enqueue(state);
            return result;
        }

        public void Change(ChannelState state, Action change) => Update(state, () =>
        {
            change();
            return true;
        });

        /// <summary>Acknowledges every delivery that no message has.</summary>
        public List<ClientFrame> AcknowledgeAll() =>
            states.Values.Where(state => state.HasUnreported).Select(state => Update(state, state.AckFrame)).ToList();

        /// <summary>The next message that has room or credit, a want for one that has neither, a leave, or null.</summary>
        public ClientFrame NextFrame()
        {
            var free = FreeRoom;
            while (shortOfRoom.Count > 0)
            {
                var state = shortOfRoom.Peek();
                var room = states.ContainsKey(state.Channel) ? state.RoomNeeded(Window) : null;
                if (room > free) break;
                inShortOfRoom.Remove(shortOfRoom.Dequeue());
                if (room != null) return Send(state, room.Value);
            }
            while (line.Count > 0)
            {
                var state = line.Dequeue();
                inLine.Remove(state);
                if (!states.ContainsKey(state.Channel)) continue;
                var room = state.RoomNeeded(Window);
                if (room <= free) return Send(state, room.Value);
                if (room != null && inShortOfRoom.Add(state)) shortOfRoom.Enqueue(state);
                var want = state.Want(2 * Window);
                if (want != null) return want;
            }
            return null;
        }

        ClientFrame Send(ChannelState state, int room) => Update(state, () => state.NextFrame(room));

        void Count(ChannelState state, int sign)
        {
            inWindow += sign * state.InWindow;
            if (state.IsExpecting) expecting += sign;
            if (state.HasUnreported) unreported += sign;
            if (state.Overlaps) overlapping += sign;
        }
    }
}
