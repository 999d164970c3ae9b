using System;
using System.Collections.Generic;
using System.Linq;
using Decant.Wire;

namespace Decant.Protocol
{
    internal sealed class Token
    {
        /// <summary>They are numbered from 1, so 0 stands for none.</summary>
        public long Number;
        public string Text;
        /// <summary>The last message that each channel made under it, or 0 for a join, while that is unconfirmed.</summary>
        public readonly List<ClientFrame.Queued> LastMessages = new List<ClientFrame.Queued>();
    }

    /// <summary>
    /// The game's tokens in their order, and which to show. A new token may be bad while the old one is still good, so
    /// that is kept until a door has accepted another. But no message may run under an older token than one before it, so
    /// nothing goes back behind the token in force: the last that a door has accepted, or has been sent and hasn't answered.
    /// </summary>
    internal sealed class Tokens
    {
        /// <summary>The longest token that a door takes.</summary>
        public const int MaxBytes = 8 << 10;

        /// <summary>How long a game has to fetch a token, once its last one was denied.</summary>
        const double FetchMs = 10000;
        /// <summary>How long after a door couldn't check a renewal it is sent again.</summary>
        const double RetryMs = 5000;

        /// <summary>What a hello showed. An untried token has yet to pass a renewal's checks.</summary>
        enum Shown { Token, Untried, Pass }

        /// <summary>The oldest first. Those that were refused are gone.</summary>
        public readonly List<Token> All = new List<Token>();

        long count, accepted;
        /// <summary>Whose rights the connection in use has, and whose the one that is being dialled.</summary>
        long ofCurrent, ofDial;
        Shown inHello;
        /// <summary>What the last request for a handover gave, with the number of the token that it stands for.</summary>
        Token pass;
        /// <summary>Whether the next hello shows the token in force, because a door couldn't check the newest.</summary>
        bool goesBack;
        /// <summary>Those of the renewals that have no answer yet.</summary>
        readonly Queue<long> inRenewals = new Queue<long>();
        double retryAt = double.PositiveInfinity;
        /// <summary>The last that this connection couldn't check. That another has accepted it changes nothing here.</summary>
        long uncheckedToken;
        /// <summary>Until when the game may yet bring a token, if it has been asked for one.</summary>
        double? fetchUntil;

        public Tokens(string first) => Replace(first);

        public Token Newest => All[All.Count - 1];
        public bool CurrentHasNewest => ofCurrent == Newest.Number;

        public void Replace(string text)
        {
            All.Add(new Token { Number = ++count, Text = text });
            if (fetchUntil != null) fetchUntil = double.NegativeInfinity;
        }

        /// <summary>Forgets the messages that no longer wait, and the tokens that nothing can go back to.</summary>
        public void ForgetSpent(Predicate<ClientFrame.Queued> waits)
        {
            foreach (var token in All) token.LastMessages.RemoveAll(it => !waits(it));
            All.RemoveAll(it => it.Number < ofCurrent && it.LastMessages.Count == 0);
        }

        public void NotePass(string text) => pass = string.IsNullOrEmpty(text) ? null : new Token { Number = ofCurrent, Text = text };

        public string ForHello(bool mayShowPass)
        {
            // A recall is for a token that a door has judged, so one with messages goes first.
            var untried = All.Find(it => accepted > 0 && it.Number > InForce && it.LastMessages.Count > 0);
            var shown = (mayShowPass ? pass : null) ?? (goesBack ? Find(InForce) : null) ?? untried ?? Newest;
            ofDial = shown.Number;
            goesBack = false;
            inHello = shown == pass ? Shown.Pass : accepted == 0 || accepted == ofDial ? Shown.Token : Shown.Untried;
            return shown.Text;
        }

        /// <summary>The token that the dialled connection must accept in a renewal before it is used, or null.</summary>
        public Token LackingAtDial()
        {
            var due = Find(Math.Max(ofDial, InForce)) ?? Find(InForce);
            return due?.Number != ofDial || PredecessorAtDial != null ? due : null;
        }

        /// <summary>The token that this renewal is to be held against, or null if it can be the hello's.</summary>
        public Token PredecessorAtDial => inHello == Shown.Untried && ofDial != accepted ? Find(accepted) : null;

        /// <summary>The dialled connection has accepted this token. Returns whether it is the first to say so.</summary>
        public bool NoteCaughtUp(long number)
        {
            var isFirst = number == Newest.Number && number != accepted;
            inHello = Shown.Token;
            ofDial = number;
            if (Find(number) != null) Accept(number);
            return isFirst;
        }

        public void NoteRenewal(long number) => inRenewals.Enqueue(number);

        /// <summary>Returns whether to ask the game for a token, which is once until the fetch is ended.</summary>
        public bool BeginFetch(double now)
        {
            if (fetchUntil != null) return false;
            fetchUntil = now + FetchMs;
            return true;
        }

        public void ExtendFetch(double milliseconds) => fetchUntil += milliseconds;

        public bool IsFetching(double now) => fetchUntil != null && now < fetchUntil.Value;

        /// <summary>A token has proved good. A welcome doesn't show that, since it may be one on trial.</summary>
        public void EndFetch() => fetchUntil = null;

        /// <summary>
        /// A pass may have run out. Or the door lacks the keys for the newest token, so that takes turns with the one in force.
        /// </summary>
        public void NoteUnavailable()
        {
            if (inHello == Shown.Pass) pass = null;
            else goesBack = ofDial != InForce;
        }

        /// <summary>Gives the last hello's token up if it isn't in force, and says whether it did.</summary>
        public bool NoteRefusedHello() => GiveUp(ofDial);

        public bool IsOfDial(long number) => number == ofDial;

        /// <summary>Whether the next hello shows another token than the last.</summary>
        public bool HasAnother => Newest.Number != ofDial;

        public void NoteRenewed()
        {
            if (inRenewals.Count == 0) return;
            ofCurrent = inRenewals.Dequeue();
            uncheckedToken = 0;
            Accept(ofCurrent);
        }

        public void NoteRefusedRenewal(double now, bool isFinal)
        {
            if (inRenewals.Count == 0) return;
            var number = inRenewals.Dequeue();
            if (isFinal) GiveUp(number);
            else
            {
                retryAt = now + RetryMs;
                uncheckedToken = number;
            }
        }

        /// <summary>Returns whether to renew again, since the next reminder may be an hour away.</summary>
        public bool TakeRetry(double now)
        {
            if (now < retryAt || inRenewals.Count > 0) return false;
            retryAt = double.PositiveInfinity;
            return uncheckedToken == Newest.Number;
        }

        /// <summary>The connection of the last hello is used from now on. Returns the token whose rights it has.</summary>
        public long NoteSwitch()
        {
            inRenewals.Clear();
            uncheckedToken = 0;
            pass = null;
            return accepted = ofCurrent = ofDial;
        }

        /// <summary>A connection that is lost may have accepted a renewal, so that still counts.</summary>
        public long InForce => Math.Max(inRenewals.LastOrDefault(), accepted);

        Token Find(long number) => All.Find(it => it.Number == number);

        void Accept(long number)
        {
            accepted = Math.Max(accepted, number);
            EndFetch();
        }

        /// <summary>A token that no door has accepted doesn't count, so the one before takes its messages.</summary>
        bool GiveUp(long number)
        {
            var place = All.FindIndex(it => it.Number == number);
            if (place < 1 || number <= accepted || inRenewals.Contains(number)) return false;
            All[place - 1].LastMessages.AddRange(All[place].LastMessages);
            All.RemoveAt(place);
            return true;
        }
    }
}
