using System;
using Decant.Typed;

namespace Decant
{
    /// <summary>What the generated class of each kind of actor is built on.</summary>
    public abstract class TypedChannel
    {
        object mirror;

        /// <summary>Takes a channel that was just opened.</summary>
        protected TypedChannel(Channel channel) => Channel = channel;

        /// <summary>The channel itself, to flush or leave it, and to hear of its failures and its end.</summary>
        public Channel Channel { get; }

        /// <summary>Like <see cref="Decant.Channel.Tell(string, object)"/>.</summary>
        protected long Tell<M>(string name, M body, Codec<M> codec) => Channel.Tell(name, codec.Encode(body));

        /// <summary>Like <see cref="Decant.Channel.Ask(string, object)"/>.</summary>
        protected Pending<A> Ask<M, A>(string name, M body, Codec<M> codec, Codec<A> answer)
        {
            var asked = Channel.AskForBody(name, codec.Encode(body));
            return asked.Then(() => answer.Decode(asked.Result));
        }

        /// <summary>The same for a reply that is a <c>Result</c>. An <c>Err</c> is an <see cref="AnswerException{E}"/>.</summary>
        protected Pending<A> Ask<M, A, E>(string name, M body, Codec<M> codec, Codec<A> ok, Codec<E> error)
        {
            var asked = Channel.AskForBody(name, codec.Encode(body));
            return asked.Then(() =>
            {
                var refusal = asked.Result.Error;
                if (refusal != null) throw new AnswerException<E>(refusal, error.Decode(refusal));
                var input = new Reader(asked.Result.Bytes);
                return input.MapLength() == 1 && input.Text() == "Ok" ? input.Read(ok) : throw Reader.Expected("a Result");
            });
        }

        /// <summary>Gives the pushes of this name to an event's listeners, if it has any by then.</summary>
        protected void Listen<P>(string name, Codec<P> codec, Func<Action<P>> listeners) => Channel.Pushed += (pushed, body) =>
        {
            if (pushed == name) listeners()?.Invoke(codec.Decode(body));
        };

        /// <summary>Asks for the actor's view. A second call gives the same mirror.</summary>
        protected Mirror<V> Watch<V>(Codec<V> codec)
        {
            if (mirror != null) return (Mirror<V>)mirror;
            var made = new Mirror<V>(codec, Channel.Watch);
            Channel.Watch();
            Channel.Viewed = made.Apply;
            Channel.Stale = made.ReportStale;
            mirror = made;
            return made;
        }
    }
}
