using System;
using Decant.Typed;

namespace Decant
{
    /// <summary>A client's copy of an actor's view. It changes, and its events fire, inside <see cref="Client.Poll"/>.</summary>
    public sealed class Mirror<T>
    {
        readonly Codec<T> codec;
        readonly Action askForWhole;

        internal Mirror(Codec<T> codec, Action askForWhole)
        {
            this.codec = codec;
            this.askForWhole = askForWhole;
        }

        /// <summary>Gets the view at first, and whenever it has changed.</summary>
        public event Action<T, Changes> Changed;

        /// <summary>Hears that the view is out of date until the next <see cref="Changed"/>. Without a listener, Poll throws the error.</summary>
        public event Action<DecantException> Stale;

        /// <summary>There is none at first, nor while the generated types can't read it.</summary>
        public bool HasView { get; private set; }

        /// <summary>The view, if there is one. It is changed in place, so only read it.</summary>
        public T View { get; private set; }

        internal void Apply(bool whole, Body body)
        {
            var patch = new Patch(body.Bytes);
            patch.Changes.IsFirst = !HasView;
            try
            {
                if (HasView) View = whole ? patch.Replace(codec, View) : patch.Apply(codec, View);
                else View = whole ? patch.Input.Read(codec) : throw Patch.Misfit();
                patch.Input.Finish();
            }
            catch (FormatException error)
            {
                HasView = false;
                View = default(T);
                // The same whole view would fail again, so another is asked for only once it has changed.
                if (whole) ReportStale(Code.Malformed, $"the view doesn't fit the generated types: {error.Message}");
                else askForWhole();
                return;
            }
            HasView = true;
            Changed?.Invoke(View, patch.Changes);
        }

        internal void ReportStale(Code code, string reason)
        {
            var error = new DecantException(Scope.Message, code, reason);
            if (Stale == null) throw error;
            Stale(error);
        }
    }
}
