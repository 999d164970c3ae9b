using System.Collections.Generic;
using System.Linq;
using System.Text;
using Decant.Wire;

namespace Decant.Protocol
{
    // A new token, in its place among the messages.
    //
    // A join or a message runs under the token that the game had set when it made it. A renew never waits for older
    // messages, or one stuck actor would hold up all channels. A queued frame names them to the door instead.
    internal sealed partial class Session
    {
        /// <summary>Replaces the token for all later messages, on the open connection and on later ones.</summary>
        public void SetToken(string token)
        {
            // A door may close a connection over a token that is far too long, without saying why.
            if (Encoding.UTF8.GetByteCount(token) > Tokens.MaxBytes)
            {
                ReportRefusedToken(Code.TooLarge, $"a token may have at most {Tokens.MaxBytes} bytes");
                return;
            }
            var notedUpto = new Dictionary<long, long>();
            foreach (var last in tokens.All.SelectMany(it => it.LastMessages)) notedUpto[last.Channel] = last.Upto;
            foreach (var state in channels.All)
                if (!notedUpto.TryGetValue(state.Channel, out var upto) || upto != state.LastSeq)
                    tokens.Newest.LastMessages.Add(new ClientFrame.Queued { Channel = state.Channel, Upto = state.LastSeq });
            tokens.Replace(token);
            ForgetSpentTokens();
            SendToken();
        }

        /// <summary>The number of the newest token that wasn't refused. A fetch during which it rises is outdated.</summary>
        public long TokenNumber => tokens.Newest.Number;

        /// <summary>The game hasn't polled for so long, and a fetch on its thread has stood still too.</summary>
        public void HandlePause(double milliseconds) => tokens.ExtendFetch(milliseconds);

        void SendToken()
        {
            // The old door would pass later messages on with the claims of the token before.
            overlapRoom = 0;
            if (current == null) return;
            NameQueued(tokens.All.ElementAtOrDefault(tokens.All.Count - 2));
            Renew(tokens.Newest);
        }

        /// <summary>Opens every channel on a new connection, each under the token of its oldest message.</summary>
        void OpenChannels()
        {
            var own = tokens.NoteSwitch();
            ForgetSpentTokens();
            var opened = new HashSet<long>();
            Token before = null;
            foreach (var token in tokens.All)
            {
                NameQueued(before);
                if (token.Number > own) Renew(token);
                else if (token.Number < own) Write(new ClientFrame.Recall { Token = token.Text });
                else if (before != null) Write(new ClientFrame.Recall { Token = "" });
                foreach (var last in token.LastMessages.Where(it => opened.Add(it.Channel))) Open(channels.Find(last.Channel));
                before = token;
            }
            foreach (var state in channels.All.Where(it => !opened.Contains(it.Channel))) Open(state);
        }

        void Open(ChannelState state) => WriteOpening(state, channels.Update(state, () => state.Open(overlapping != null)));

        void NameQueued(Token token) => token?.LastMessages.FindAll(it => channels.Find(it.Channel)?.LastSent < it.Upto).ForEach(Write);

        void Renew(Token token)
        {
            tokens.NoteRenewal(token.Number);
            Write(new ClientFrame.Renew { Token = token.Text });
        }

        void ForgetSpentTokens() => tokens.ForgetSpent(last =>
        {
            var state = channels.Find(last.Channel);
            return state != null && (state.Binding == null || state.Ack < last.Upto);
        });
    }
}
