using System.Collections.Generic;

namespace Decant.Protocol
{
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
        readonly Queue<string> inRenewals = new Queue<string>();
        /// <summary>The one to show next, the last that was accepted, and that of the last hello unless that had a pass.</summary>
        string newest, accepted, inHello;
        /// <summary>Whether the last hello with a token, of a connection that was then used, had another than the newest.</summary>
        bool isNew;
        /// <summary>Whether the next hello shows the accepted one, because a door couldn't check the newest.</summary>
        bool goesBack;
        double retryAt = double.PositiveInfinity;
        /// <summary>The last that this connection couldn't check. That another has accepted it changes nothing here.</summary>
        string uncheckedToken;

        public Tokens(string first) => newest = first;

        public void Replace(string token)
        {
            newest = token;
            isNew = true;
            if (fetchUntil != null) fetchUntil = double.NegativeInfinity;
        }

        public string ForHello(string pass)
        {
            inHello = null;
            if (pass != null) return pass;
            inHello = (goesBack ? accepted : null) ?? newest;
            goesBack = false;
            return inHello;
        }

        /// <summary>Null if the connection has the newest.</summary>
        public string ForRenewal()
        {
            if (!isNew) return null;
            inRenewals.Enqueue(newest);
            return newest;
        }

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

        /// <summary>The door may lack the keys for the newest token, so that takes turns with the accepted one.</summary>
        public void NoteUnavailable() => goesBack = inHello != null && IsHelloUntried;

        /// <summary>Whether the last hello had a token that no door has accepted yet.</summary>
        public bool IsHelloUntried => inHello != accepted;

        /// <summary>Returns whether another token is worth a try.</summary>
        public bool NoteRefusedHello() => inHello != null && GiveUp(inHello);

        public void NoteRenewed()
        {
            fetchUntil = null;
            uncheckedToken = null;
            if (inRenewals.Count > 0) accepted = inRenewals.Dequeue();
        }

        public void NoteRefusedRenewal(double now, bool isFinal)
        {
            if (inRenewals.Count == 0) return;
            var token = inRenewals.Dequeue();
            if (isFinal) GiveUp(token);
            else retryAt = now + RetryMs;
            if (!isFinal) uncheckedToken = token;
        }

        /// <summary>Returns whether to renew again, since the next reminder may be an hour away.</summary>
        public bool TakeRetry(double now)
        {
            if (now < retryAt) return false;
            retryAt = double.PositiveInfinity;
            return inRenewals.Count == 0 && uncheckedToken == newest;
        }

        /// <summary>The connection of the last hello is used from now on. The one before is no longer heard.</summary>
        public void NoteSwitch()
        {
            if (inHello != null) isNew = inHello != newest;
            inRenewals.Clear();
            uncheckedToken = null;
        }

        /// <summary>Returns whether the next token is another.</summary>
        bool GiveUp(string token)
        {
            if (newest == token) newest = accepted ?? token;
            return newest != token;
        }
    }
}
