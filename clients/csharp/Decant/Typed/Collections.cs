using System;
using System.Collections.Generic;
using System.Linq;
using Decant.Bodies;

namespace Decant.Typed
{
    internal sealed class ListCodec<T> : Codec<List<T>>
    {
        readonly Codec<T> item;
        readonly int? length;

        public ListCodec(Codec<T> item, int? length)
        {
            this.item = item;
            this.length = length;
        }

        public override bool Equals(List<T> one, List<T> other) => one.SequenceEqual(other, item);
        public override int GetHashCode(List<T> items) => items.Aggregate(0, (hash, it) => unchecked(31 * hash + item.GetHashCode(it)));
        internal override List<T> Read(Reader input) => Checked(ReadItems(input));

        internal override void Write(Packer output, List<T> items, int depth)
        {
            if (items.Count != (length ?? items.Count)) throw new ArgumentException($"a list of {length} was expected");
            depth = Packer.Deeper(depth);
            output.StartList(items.Count);
            foreach (var it in items) item.WritePart(output, it, depth);
        }

        internal override List<T> Merge(List<T> old, List<T> next, Changes changes)
        {
            int before = changes.Count, shared = Math.Min(old.Count, next.Count);
            for (var at = 0; at < shared; at++) old[at] = item.Merge(old[at], next[at], changes);
            if (old.Count != next.Count) changes.Count++;
            old.RemoveRange(shared, old.Count - shared);
            old.AddRange(next.Skip(shared));
            return changes.Since(before, old);
        }

        internal override List<T> Enter(List<T> items, Reader keys, Patch patch)
        {
            int before = patch.Changes.Count, at = (int)keys.Integer(0, int.MaxValue);
            if (at >= items.Count) throw Patch.Misfit();
            items[at] = patch.Apply(item, items[at]);
            return patch.Changes.Since(before, items);
        }

        internal override List<T> Resize(List<T> items, Step step, Patch patch)
        {
            var at = patch.BeginSplice(step, items.Count, out var removed);
            items.RemoveRange(at, removed);
            items.InsertRange(at, ReadItems(patch.Input));
            return patch.Changes.Since(patch.Changes.Count++, Checked(items));
        }

        List<T> Checked(List<T> items) => items.Count == (length ?? items.Count) ? items : throw Reader.Expected($"a list of {length}");

        List<T> ReadItems(Reader input)
        {
            var items = new List<T>();
            for (var left = input.ListLength(); left > 0; left--) items.Add(input.Read(item));
            return items;
        }
    }

    internal sealed class SetCodec<K> : Codec<HashSet<K>>
    {
        readonly Codec<K> key;

        public SetCodec(Codec<K> key) => this.key = key;

        public override bool Equals(HashSet<K> one, HashSet<K> other) => new HashSet<K>(one, key).SetEquals(other);
        public override int GetHashCode(HashSet<K> set) => set.Count;
        internal override void Write(Packer output, HashSet<K> set, int depth) => Codec.List(key).Write(output, set.ToList(), depth);

        internal override HashSet<K> Read(Reader input)
        {
            var set = new HashSet<K>(key);
            for (var left = input.ListLength(); left > 0; left--)
                if (!set.Add(input.Read(key))) throw new FormatException("two keys would become one");
            return set;
        }

        internal override HashSet<K> Merge(HashSet<K> old, HashSet<K> next, Changes changes) =>
            Change(old, old.Except(next, key).ToList(), next.Except(old, key).ToList(), changes);

        internal override HashSet<K> Resize(HashSet<K> set, Step step, Patch patch) =>
            step == Step.Keys ? Change(set, Read(patch.Input), Read(patch.Input), patch.Changes) : throw Patch.Misfit();

        static HashSet<K> Change(HashSet<K> set, ICollection<K> removed, ICollection<K> added, Changes changes)
        {
            if (!removed.All(set.Remove) || !added.All(set.Add)) throw Patch.Misfit();
            foreach (var it in removed) changes.Note(set, it, Changes.Fate.Removed);
            foreach (var it in added) changes.Note(set, it, Changes.Fate.Added);
            return set;
        }
    }

    internal sealed class MapCodec<K, V> : Codec<Dictionary<K, V>>
    {
        readonly Codec<K> key;
        readonly Codec<V> value;

        public MapCodec(Codec<K> key, Codec<V> value)
        {
            this.key = key;
            this.value = value;
        }

        public override int GetHashCode(Dictionary<K, V> map) => map.Count;

        public override bool Equals(Dictionary<K, V> one, Dictionary<K, V> other)
        {
            var rows = one.ToLookup(it => it.Key, it => it.Value, key);
            return one.Count == other.Count && other.All(it => rows[it.Key].Contains(it.Value, value));
        }

        internal override Dictionary<K, V> Read(Reader input)
        {
            var map = new Dictionary<K, V>(key);
            var count = input.MapLength();
            for (var left = count; left > 0; left--) map[input.Read(key)] = input.Read(value);
            return map.Count == count ? map : throw new FormatException("two keys would become one");
        }

        internal override void Write(Packer output, Dictionary<K, V> map, int depth)
        {
            depth = Packer.Deeper(depth);
            output.StartMap(map.Count);
            foreach (var row in map)
            {
                key.WritePart(output, row.Key, depth);
                value.WritePart(output, row.Value, depth);
            }
        }

        internal override Dictionary<K, V> Merge(Dictionary<K, V> old, Dictionary<K, V> next, Changes changes)
        {
            foreach (var gone in old.Keys.Where(it => !next.ContainsKey(it)).ToList()) Remove(old, gone, changes);
            foreach (var row in next)
            {
                var before = changes.Count;
                Put(old, row.Key, old.TryGetValue(row.Key, out var known) ? value.Merge(known, row.Value, changes) : row.Value, before, changes);
            }
            return old;
        }

        internal override Dictionary<K, V> Enter(Dictionary<K, V> map, Reader keys, Patch patch)
        {
            var skipped = keys.SkippedFields;
            var at = keys.Read(key);
            // A new row is set as a changed one is, and its key may differ in just the field that was skipped.
            if (keys.SkippedFields > skipped && map.ContainsKey(at) && patch.IsAtNewValue()) throw Patch.Misfit();
            var before = patch.Changes.Count;
            Put(map, at, map.TryGetValue(at, out var known) ? patch.Apply(value, known) : patch.Create(value), before, patch.Changes);
            return map;
        }

        internal override Dictionary<K, V> Resize(Dictionary<K, V> map, Step step, Patch patch)
        {
            if (step != Step.Remove) throw Patch.Misfit();
            for (var left = patch.Input.MapLength(); left > 0; left--)
            {
                Remove(map, patch.Input.Read(key), patch.Changes);
                patch.Skip();
            }
            return map;
        }

        static void Put(Dictionary<K, V> map, K at, V row, int countBefore, Changes changes)
        {
            var rows = map.Count;
            map[at] = row;
            if (map.Count > rows) changes.Note(map, at, Changes.Fate.Added);
            else if (changes.Count > countBefore) changes.Note(map, at, Changes.Fate.Updated);
        }

        static void Remove(Dictionary<K, V> map, K at, Changes changes)
        {
            if (!map.Remove(at)) throw Patch.Misfit();
            changes.Note(map, at, Changes.Fate.Removed);
        }
    }
}
