using System;

namespace Decant
{
    /// <summary>Why something failed or ended. The numbers are those on the wire.</summary>
    public enum Code
    {
        /// <summary>A frame or a body can't be read.</summary>
        Malformed,
        /// <summary>Something is over a limit of size.</summary>
        TooLarge,
        /// <summary>The game has no such kind of actor, or the actor no such message.</summary>
        Unknown,
        /// <summary>The token is bad or doesn't cover the actor, or the actor refused.</summary>
        Denied,
        /// <summary>The handler panicked.</summary>
        Panicked,
        /// <summary>The actor or the handler is stopped until an operator looks at it.</summary>
        Halted,
        /// <summary>The client left the channel, or was closed.</summary>
        Left,
        /// <summary>The actor ended, or closed the channel.</summary>
        Ended,
        /// <summary>The client left too much unread.</summary>
        TooSlow,
        /// <summary>The actor no longer knows the channel, nor which of its last messages ran.</summary>
        Expired,
        /// <summary>The session went on over a newer connection.</summary>
        Superseded,
        /// <summary>No node could take the connection.</summary>
        Unavailable,
        /// <summary>The player is over one of its limits. The same request may work later.</summary>
        Limited,
    }

    /// <summary>What a failure ended, and so what became of the messages that were sent.</summary>
    public enum Scope
    {
        /// <summary>
        /// One message failed, and the channel goes on. It changed nothing, unless it is an ask that was to be answered
        /// in a later turn, or whose channel closed first: that did run, and fails as Expired or Ended.
        /// </summary>
        Message,
        /// <summary>What was unacknowledged never ran, unless the code is Expired or Halted.</summary>
        Channel,
        /// <summary>The client is over. What was unacknowledged may have run.</summary>
        Session,
    }

    /// <summary>Why a call failed.</summary>
    public sealed class DecantException : Exception
    {
        internal DecantException(Scope scope, Code code, string reason) : base($"{code}: {reason}")
        {
            Scope = scope;
            Code = code;
        }

        /// <summary>What is over.</summary>
        public Scope Scope { get; }

        /// <summary>The reason, for programs.</summary>
        public Code Code { get; }
    }

    /// <summary>An ask ran, and its handler answered with Rust's <c>Err</c>. The turn counts, with all that it changed.</summary>
    public class AnswerException : Exception
    {
        internal AnswerException(Body error) : base("the actor answered with an error") => Error = error;

        /// <summary>What was inside the <c>Err</c>.</summary>
        public Body Error { get; }
    }

    /// <summary>The same from an ask with generated types.</summary>
    public sealed class AnswerException<E> : AnswerException
    {
        internal AnswerException(Body error, E value) : base(error) => Value = value;

        /// <summary>What was inside the <c>Err</c>, with its type.</summary>
        public E Value { get; }
    }
}
