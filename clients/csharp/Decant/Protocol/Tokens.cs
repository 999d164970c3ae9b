using System.Collections.Generic;
using System.Linq;

namespace Decant.Protocol
{
    /// <summary>A token that has been replaced while messages that were made under it were unacknowledged.</summary>
    internal sealed class EarlierToken
    {
        public string Token;
        /// <summary>The last such message of each channel.</summary>
        public List<Wire.ClientFrame.Queued> LastMessages;
    }

    /// <summary>
    /// What a renew is for. The game is told the answer for its new token. A new connection gets an earlier token as a
    /// replay, for that token's messages, and then must return to that of its hello.
    /// </summary>
    internal enum Purpose { New, Replay, Return }

    /// <summary>
    /// Which token to show. A new token may be bad while the old one is still good, so that is kept until a door has
    /// accepted another. But no message may run under an older token than one before it, so nothing goes back behind
    /// the token in force: the last that a door has accepted, or has been sent and hasn't answered.
    /// </summary>
    internal sealed class Tokens
    {
        /// <summary>The longest token that a door takes.</summary>
        public const int MaxBytes = 8 << 10;

        /// <summary>How long a game has to fetch a token, once a hello with its last one was denied.</summary>
        const double FetchMs = 10000;
        /// <summary>How long after a door couldn't check a renewal it is sent again.</summary>
        const double RetryMs = 5000;

        /// <summary>Until when the game may yet bring a token, if it has been asked for one.</summary>
        double? fetchUntil;
        /// <summary>Those of the renewals that have no answer yet.</summary>
        readonly Queue<KeyValuePair<string, Purpose>> inRenewals = new Queue<KeyValuePair<string, Purpose>>();
        /// <summary>The one to show next, the last that was accepted, and that of the last hello unless that had a pass.</summary>
        string newest, accepted, inHello;
        /// <summary>Whose rights the connection in use has, and whose the one that is being dialled.</summary>
        string ofCurrent, ofDial;
        /// <summary>What the last request for a handover gave, and the token that it stands for.</summary>
        string pass, ofPass;
        /// <summary>Whether the next hello shows the token in force, because a door couldn't check the newest.</summary>
        bool goesBack;
        double retryAt = double.PositiveInfinity;
        /// <summary>The last that this connection couldn't check. That another has accepted it changes nothing here.</summary>
        string uncheckedToken;

        public Tokens(string first) => newest = first;

        public string Newest => newest;
        public bool CurrentHasNewest => ofCurrent == newest;

        /// <summary>The oldest first.</summary>
        public List<EarlierToken> Earlier { get; } = new List<EarlierToken>();

        /// <summary>Whether messages must wait, because the connection may be left with an earlier token.</summary>
        public bool IsReplaying => inRenewals.Count > 0 && inRenewals.Any(it => it.Value == Purpose.Return);

        public void Replace(string token, List<Wire.ClientFrame.Queued> lastMessages)
        {
            Earlier.Add(new EarlierToken { Token = newest, LastMessages = lastMessages });
            newest = token;
            if (fetchUntil != null) fetchUntil = double.NegativeInfinity;
        }

        public void NotePass(string given)
        {
            pass = given;
            ofPass = ofCurrent;
        }

        public string ForHello(bool mayShowPass)
        {
            inHello = null;
            ofDial = ofPass;
            if (mayShowPass && !string.IsNullOrEmpty(pass)) return pass;
            ofDial = inHello = (goesBack ? InForce : null) ?? newest;
            goesBack = false;
            return inHello;
        }

        /// <summary>The token in force, if the dialled connection has an older one.</summary>
        public string LackingAtDial => ofDial == InForce || ofDial == newest ? null : InForce;

        /// <summary>The dialled connection has accepted this token. Returns whether it is the first to say so.</summary>
        public bool NoteCaughtUp(string token)
        {
            var isFirst = newest == token && accepted != token;
            if (isFirst || inRenewals.Any(it => it.Key == token)) accepted = token;
            ofDial = token;
            return isFirst;
        }

        public void NoteRenewal(string token, Purpose purpose) => inRenewals.Enqueue(new KeyValuePair<string, Purpose>(token, purpose));

        /// <summary>Returns whether to ask the game for a token, which is once between two acceptances.</summary>
        public bool BeginFetch(double now)
        {
            if (fetchUntil != null) return false;
            fetchUntil = now + FetchMs;
            return true;
        }

        public bool IsFetching(double now) => fetchUntil != null && now < fetchUntil.Value;

        public void NoteWelcome()
        {
            fetchUntil = null;
            if (inHello == newest || accepted == null) accepted = inHello;
        }

        /// <summary>The door may lack the keys for the newest token, so that takes turns with the one in force.</summary>
        public void NoteUnavailable() => goesBack = inHello != null && inHello != InForce;

        /// <summary>Whether the last hello had a token that no door has accepted yet.</summary>
        public bool IsHelloUntried => inHello != accepted;

        /// <summary>Returns whether another token is worth a try.</summary>
        public bool NoteRefusedHello() => inHello != null && GiveUp(inHello);

        public Purpose NoteRenewed()
        {
            if (inRenewals.Count == 0) return Purpose.New;
            var renewal = inRenewals.Dequeue();
            ofCurrent = renewal.Key;
            if (!IsReplaying) accepted = renewal.Key;
            if (renewal.Value != Purpose.New) return renewal.Value;
            fetchUntil = null;
            uncheckedToken = null;
            return Purpose.New;
        }

        public Purpose NoteRefusedRenewal(double now, bool isFinal)
        {
            if (inRenewals.Count == 0) return Purpose.New;
            var renewal = inRenewals.Dequeue();
            // Its messages would run under the replay before it.
            if (renewal.Value == Purpose.Replay && ofCurrent != accepted) return Purpose.Return;
            if (renewal.Value != Purpose.New) return renewal.Value;
            if (isFinal) GiveUp(renewal.Key);
            else retryAt = now + RetryMs;
            if (!isFinal) uncheckedToken = renewal.Key;
            return Purpose.New;
        }

        /// <summary>Returns whether to renew again, since the next reminder may be an hour away.</summary>
        public bool TakeRetry(double now)
        {
            if (now < retryAt) return false;
            retryAt = double.PositiveInfinity;
            return inRenewals.Count == 0 && uncheckedToken == newest;
        }

        /// <summary>The connection of the last hello is used from now on. Returns the token whose rights it has.</summary>
        public string NoteSwitch()
        {
            inRenewals.Clear();
            uncheckedToken = pass = null;
            return accepted = ofCurrent = ofDial;
        }

        /// <summary>A connection that is lost may have accepted a renewal, so that still counts.</summary>
        string InForce => inRenewals.Count > 0 ? inRenewals.Last().Key : accepted;

        /// <summary>Returns whether the next token is another.</summary>
        bool GiveUp(string token)
        {
            if (newest == token) newest = InForce ?? token;
            return newest != token;
        }
    }
}
