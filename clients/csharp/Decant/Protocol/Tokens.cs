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
    /// accepted another.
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
        /// <summary>Those that the dialled connection has refused since its welcome.</summary>
        readonly HashSet<string> refusedAtDial = new HashSet<string>();
        /// <summary>What the last request for a handover gave, and the token that it stands for.</summary>
        string pass, ofPass;
        /// <summary>Whether the next hello shows the accepted one, because a door couldn't check the newest.</summary>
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
            ofDial = inHello = (goesBack ? accepted : null) ?? newest;
            goesBack = false;
            return inHello;
        }

        /// <summary>
        /// The token under which messages may have run, if the dialled connection has an older one. An old connection
        /// that still works may have accepted a renewal whose answer is yet to come.
        /// A token that the dialled connection has refused leaves the one before it in force.
        /// </summary>
        public string LackingAtDial(bool stillWorks)
        {
            var inForce = new[] { accepted }.Concat(Unanswered.Where(_ => stillWorks)).LastOrDefault(it => !refusedAtDial.Contains(it));
            return ofDial == inForce || ofDial == newest ? null : inForce;
        }

        /// <summary>The dialled connection has accepted this token. Returns whether it is the first to say so.</summary>
        public bool NoteCaughtUp(string token)
        {
            var isFirst = newest == token && accepted != token;
            if (isFirst || Unanswered.Contains(token)) accepted = token;
            ofDial = token;
            return isFirst;
        }

        public void NoteRefusedAtDial(string token) => refusedAtDial.Add(token);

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
            refusedAtDial.Clear();
            fetchUntil = null;
            if (inHello == newest || accepted == null) accepted = inHello;
        }

        /// <summary>The door may lack the keys for the newest token, so that takes turns with the accepted one.</summary>
        public void NoteUnavailable() => goesBack = inHello != null && IsHelloUntried;

        /// <summary>Whether the last hello had a token that no door has accepted yet.</summary>
        public bool IsHelloUntried => inHello != accepted;

        /// <summary>Returns whether another token is worth a try.</summary>
        public bool NoteRefusedHello() => inHello != null && GiveUp(inHello);

        public Purpose NoteRenewed()
        {
            if (inRenewals.Count == 0) return Purpose.New;
            var renewal = inRenewals.Dequeue();
            ofCurrent = renewal.Key;
            if (renewal.Value != Purpose.New) return renewal.Value;
            fetchUntil = null;
            uncheckedToken = null;
            accepted = renewal.Key;
            return Purpose.New;
        }

        public Purpose NoteRefusedRenewal(double now, bool isFinal)
        {
            if (inRenewals.Count == 0) return Purpose.New;
            var renewal = inRenewals.Dequeue();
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
            return ofCurrent = ofDial;
        }

        /// <summary>The tokens of the renewals without an answer, the oldest first, except replays of earlier ones.</summary>
        IEnumerable<string> Unanswered => inRenewals.Where(it => it.Value != Purpose.Replay || it.Key == newest).Select(it => it.Key);

        /// <summary>Returns whether the next token is another.</summary>
        bool GiveUp(string token)
        {
            if (newest == token) newest = accepted ?? token;
            return newest != token;
        }
    }
}
