using System.Collections.Generic;
using System.Linq;
using System.Text;
using Decant.Wire;

namespace Decant.Protocol
{
    // A new token, in its place among the messages.
    //
    // A message runs under the token that the game had set when it made the message. A renew never waits for older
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
            ForgetSpentTokens();
            var waiting = channels.All.Where(it => it.Ack < it.LastSeq);
            tokens.Replace(token, waiting.Select(it => new ClientFrame.Queued { Channel = it.Channel, Upto = it.LastSeq }).ToList());
            SendToken();
        }

        void SendToken()
        {
            // The old door would pass later messages on with the claims of the token before.
            overlapRoom = 0;
            if (current != null) Renew(tokens.Earlier.LastOrDefault(), tokens.Newest, Purpose.New);
        }

        /// <summary>Opens every channel on a new connection, each under the token of its oldest message.</summary>
        void OpenChannels()
        {
            ForgetSpentTokens();
            var first = tokens.NoteSwitch();
            var opened = new HashSet<long>();
            EarlierToken before = null;
            foreach (var earlier in tokens.Earlier)
            {
                if (earlier.Token != (before?.Token ?? first))
                    Renew(before, earlier.Token, earlier.Token == first ? Purpose.Return : Purpose.Replay);
                foreach (var last in earlier.LastMessages.Where(it => opened.Add(it.Channel))) Open(channels.Find(last.Channel));
                before = earlier;
            }
            if (tokens.Newest != (before?.Token ?? first))
                Renew(before, tokens.Newest, tokens.Newest == first ? Purpose.Return : Purpose.New);
            foreach (var state in channels.All.Where(it => !opened.Contains(it.Channel))) Open(state);
        }

        /// <summary>An earlier token that is good no longer leaves its messages to the one that the connection has.</summary>
        void HandleRefusedRenewal(double now, DoorFrame.RenewFailed refusal)
        {
            var purpose = tokens.NoteRefusedRenewal(now, IsFinal(refusal.Code));
            if (purpose == Purpose.New) ReportRefusedToken(refusal.Code, refusal.Reason);
            if (purpose != Purpose.Return) return;
            // Later messages must not run under the older token, so the next connection isn't shown that.
            tokens.Earlier.Clear();
            HangUp(now, current.Link);
        }

        void Open(ChannelState state) => WriteOpening(state, channels.Update(state, () => state.Open(overlapping != null)));

        void Renew(EarlierToken before, string token, Purpose purpose)
        {
            before?.LastMessages.FindAll(it => channels.Find(it.Channel)?.LastSent < it.Upto).ForEach(Write);
            tokens.NoteRenewal(token, purpose);
            Write(new ClientFrame.Renew { Token = token });
        }

        void ForgetSpentTokens()
        {
            foreach (var earlier in tokens.Earlier)
                earlier.LastMessages = earlier.LastMessages.FindAll(it => channels.Find(it.Channel)?.Ack < it.Upto);
            tokens.Earlier.RemoveAll(it => it.LastMessages.Count == 0);
        }
    }
}
