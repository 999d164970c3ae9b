using System.Collections.Generic;
using System.Linq;

namespace Decant
{
    /// <summary>What has changed in a view since it was last reported. Ask it about parts of that view.</summary>
    public sealed class Changes
    {
        internal enum Fate { Added, Removed, Updated }

        /// <summary>A game may give its generated classes an <c>Equals</c> of their own.</summary>
        sealed class Identity : IEqualityComparer<object>
        {
            bool IEqualityComparer<object>.Equals(object one, object other) => one == other;

            public int GetHashCode(object part) => System.Runtime.CompilerServices.RuntimeHelpers.GetHashCode(part);
        }

        readonly HashSet<object> made = new HashSet<object>(new Identity()), touched = new HashSet<object>(new Identity());
        readonly Dictionary<object, object> fates = new Dictionary<object, object>();

        internal Changes()
        {
        }

        /// <summary>Whether the mirror had no view before this one. Then drop all that was drawn from an earlier one.</summary>
        public bool IsFirst { get; internal set; }

        /// <summary>It grows with each change, so a part has changed if it grew while that part was patched.</summary>
        internal int Count { get; set; }

        /// <summary>Whether this object or collection is new, or anything in it has changed.</summary>
        public bool Has<T>(T part) where T : class => made.Contains(part) || touched.Contains(part);

        /// <summary>The keys that are new in this map. If it is new itself, those are all.</summary>
        public IEnumerable<K> Added<K, V>(Dictionary<K, V> map) => made.Contains(map) ? map.Keys : Keys<K>(map, Fate.Added);

        /// <summary>The same for a set.</summary>
        public IEnumerable<K> Added<K>(HashSet<K> set) => made.Contains(set) ? set : Keys<K>(set, Fate.Added);

        /// <summary>The keys that this map no longer has.</summary>
        public IEnumerable<K> Removed<K, V>(Dictionary<K, V> map) => Keys<K>(map, Fate.Removed);

        /// <summary>The same for a set.</summary>
        public IEnumerable<K> Removed<K>(HashSet<K> set) => Keys<K>(set, Fate.Removed);

        /// <summary>The keys that this map had before, and whose values have changed.</summary>
        public IEnumerable<K> Updated<K, V>(Dictionary<K, V> map) => Keys<K>(map, Fate.Updated);

        internal void NoteMade(object part)
        {
            if (part != null) made.Add(part);
        }

        /// <summary>Notes that the part has changed if the count has, and returns it.</summary>
        internal T Since<T>(int count, T part)
        {
            if (Count > count && !typeof(T).IsValueType) touched.Add(part);
            return part;
        }

        internal void Note<K>(object part, K key, Fate fate)
        {
            Since(Count++, part);
            if (!fates.TryGetValue(part, out var keys)) fates.Add(part, keys = new List<KeyValuePair<K, Fate>>());
            ((List<KeyValuePair<K, Fate>>)keys).Add(new KeyValuePair<K, Fate>(key, fate));
        }

        // Only a table names a key twice, and its keys are texts or integers.
        IEnumerable<K> Keys<K>(object part, Fate fate) => fates.TryGetValue(part, out var keys)
            ? ((List<KeyValuePair<K, Fate>>)keys).Where(it => it.Value == fate).Select(it => it.Key).Distinct()
            : Enumerable.Empty<K>();
    }
}
