using System;
using System.Collections.Generic;
using System.Runtime.CompilerServices;
using System.Runtime.ExceptionServices;
using System.Threading.Tasks;

namespace Decant
{
    /// <summary>
    /// A call that is under way. All who await it go on inside <see cref="Client.Poll"/>, in the order in which they
    /// began to wait, and before any later event. A Task does that only for the first on Microsoft's runtime.
    /// </summary>
    public class Pending : INotifyCompletion
    {
        readonly List<Action> continuations = new List<Action>();
        ExceptionDispatchInfo failure;
        volatile bool isCompleted;

        internal Pending()
        {
        }

        /// <summary>Whether the call has succeeded or failed.</summary>
        public bool IsCompleted => isCompleted;

        /// <summary>Whether the call has failed.</summary>
        public bool IsFaulted => isCompleted && failure != null;

        /// <summary>A new task that ends with the call, as <c>Task.WhenAll</c> needs. Await it in one place only.</summary>
        public Task AsTask() => Then(() => true).AsTask();

        /// <summary>For <c>await</c>.</summary>
        public Pending GetAwaiter() => this;

        /// <summary>For <c>await</c>. It throws the call's failure, and never blocks, since nothing would poll.</summary>
        public void GetResult()
        {
            if (!isCompleted) throw new InvalidOperationException("the call is still under way; await it, and go on polling");
            failure?.Throw();
        }

        /// <summary>For <c>await</c>.</summary>
        public void OnCompleted(Action continuation)
        {
            lock (continuations)
            {
                if (!isCompleted)
                {
                    continuations.Add(continuation);
                    return;
                }
            }
            continuation();
        }

        /// <summary>One that ends when all of these have, and fails as the first of them that has failed.</summary>
        internal static Pending All(List<Pending> calls)
        {
            var all = new Pending();
            var left = calls.Count;
            foreach (var call in calls)
            {
                call.OnCompleted(() =>
                {
                    if (--left == 0) all.Finish(calls.Find(it => it.IsFaulted)?.failure.SourceException);
                });
            }
            return all;
        }

        /// <summary>One with the result of a function that runs if this call succeeds.</summary>
        internal Pending<T> Then<T>(Func<T> result)
        {
            var next = new Pending<T>();
            OnCompleted(() =>
            {
                if (failure == null) next.FinishWith(result);
                else next.Finish(failure.SourceException);
            });
            return next;
        }

        internal Exception Failure => failure?.SourceException;

        /// <summary>Ends the call, unless it has ended, and runs the code of those who wait. Null is a success.</summary>
        internal void Finish(Exception error)
        {
            lock (continuations)
            {
                if (isCompleted) return;
                failure = error == null ? null : ExceptionDispatchInfo.Capture(error);
                isCompleted = true;
            }
            foreach (var continuation in continuations) continuation();
            continuations.Clear();
        }
    }

    /// <summary>A call that is under way, and will have a result.</summary>
    public sealed class Pending<T> : Pending
    {
        T result;

        internal Pending()
        {
        }

        /// <summary>The result, once <see cref="Pending.IsCompleted"/>. It throws the call's failure.</summary>
        public T Result => GetResult();

        /// <summary>A new task that ends with the call, as <c>Task.WhenAll</c> needs. Await it in one place only.</summary>
        public new Task<T> AsTask()
        {
            var task = new TaskCompletionSource<T>();
            OnCompleted(() =>
            {
                if (IsFaulted) task.SetException(Failure);
                else task.SetResult(result);
            });
            return task.Task;
        }

        /// <summary>For <c>await</c>.</summary>
        public new Pending<T> GetAwaiter() => this;

        /// <summary>For <c>await</c>.</summary>
        public new T GetResult()
        {
            base.GetResult();
            return result;
        }

        /// <summary>Ends the call with what a function returns or throws.</summary>
        internal void FinishWith(Func<T> make)
        {
            Exception error = null;
            try
            {
                result = make();
            }
            catch (Exception thrown)
            {
                error = thrown;
            }
            Finish(error);
        }
    }
}
