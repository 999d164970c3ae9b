using Decant.Wire;

namespace Decant.Protocol
{
    // Asking for channels' views, and passing on those that fit the mirrors.
    internal sealed partial class Session
    {
        /// <summary>Asks for the channel's view, which comes whole and then as patches. Call it again if a patch doesn't fit.</summary>
        public void Watch(long channel)
        {
            var state = channels.Find(channel);
            if (state == null) return;
            state.View = 0;
            Write(new ClientFrame.Watch { Channel = channel });
        }

        /// <summary>Writes a join or a resume, and the watch that must follow it.</summary>
        void WriteOpening(ChannelState state, ClientFrame opening)
        {
            Write(opening);
            if (state.View != null) Write(new ClientFrame.Watch { Channel = state.Channel, Version = state.View.Value });
        }

        void HandleView(ChannelState state, DoorFrame.View view)
        {
            if (state.View == null) return;
            if (view.Confirm) Write(new ClientFrame.Seen { Channel = view.Channel, Version = view.Version });
            if (!view.Whole && state.View == 0) return;
            state.View = view.Version;
            Events.Enqueue(new SessionEvent.Viewed { Channel = view.Channel, Whole = view.Whole, Body = view.Body });
        }

        void HandleStale(ChannelState state, DoorFrame.Stale stale)
        {
            if (state.View == null) return;
            Events.Enqueue(new SessionEvent.Stale { Channel = stale.Channel, Code = stale.Code, Reason = stale.Reason });
        }
    }
}
