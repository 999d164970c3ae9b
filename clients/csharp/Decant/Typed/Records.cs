using System;
using System.Linq;
using Decant.Bodies;

namespace Decant.Typed
{
    internal abstract class RecordCodec<T> : Codec<T>
    {
        protected readonly Func<T> Create;
        readonly Lazy<Field<T>[]> fields;

        protected RecordCodec(Func<T> create, Func<Field<T>[]> fields)
        {
            Create = create;
            this.fields = new Lazy<Field<T>[]>(fields);
        }

        protected Field<T>[] Fields => fields.Value;

        public override bool Equals(T one, T other) => Fields.All(it => it.Same(one, other));
        public override int GetHashCode(T value) => Fields.Aggregate(0, (hash, it) => unchecked(65599 * hash + it.Hash(value)));
        internal override T Merge(T old, T next, Changes changes) => Fields.Aggregate(old, (merged, it) => it.Merge(merged, next, changes));
    }

    internal sealed class StructCodec<T> : RecordCodec<T>
    {
        public StructCodec(Func<T> create, Func<Field<T>[]> fields) : base(create, fields)
        {
        }

        internal override T Read(Reader input)
        {
            var value = Create();
            var isRead = new bool[Fields.Length];
            for (int index = 0, count = input.MapLength(); index < count; index++)
            {
                var at = index < Fields.Length && input.Take(Fields[index].Key) ? index : Find(input);
                if (at < 0) input.SkipField();
                else
                {
                    value = ReadField(Fields[at], value, input);
                    isRead[at] = true;
                }
            }
            for (var at = 0; at < isRead.Length; at++)
            {
                if (isRead[at]) continue;
                var otherwise = Fields[at].Otherwise ?? throw Reader.Expected($"the field {Fields[at].Name}");
                value = ReadField(Fields[at], value, new Reader(otherwise) { Changes = input.Changes });
            }
            return value;
        }

        internal override void Write(Packer output, T value, int depth)
        {
            depth = Packer.Deeper(depth);
            output.StartMap(Fields.Length);
            foreach (var field in Fields)
            {
                output.Encoded(field.Key);
                try
                {
                    field.Write(output, value, depth);
                }
                catch (ArgumentException error)
                {
                    throw new ArgumentException($"{field.Name}: {error.Message}");
                }
            }
        }

        internal override T Enter(T value, Reader keys, Patch patch)
        {
            var at = Find(keys);
            if (at >= 0) return Fields[at].Apply(value, patch);
            patch.Skip();
            return value;
        }

        static T ReadField(Field<T> field, T value, Reader input)
        {
            try
            {
                return field.Read(value, input);
            }
            catch (FormatException error)
            {
                throw new FormatException($"{field.Name}: {error.Message}");
            }
        }

        /// <summary>Reads a name, and returns the index of its field, or -1.</summary>
        int Find(Reader input)
        {
            for (var at = 0; at < Fields.Length; at++)
                if (input.Take(Fields[at].Key)) return at;
            input.PassOver();
            return -1;
        }
    }

    internal sealed class TupleCodec<T> : RecordCodec<T>
    {
        public TupleCodec(Func<T> create, Func<Field<T>[]> fields) : base(create, fields)
        {
        }

        internal override T Read(Reader input)
        {
            // A later release may give fields to a struct that has none.
            if (Fields.Length == 0 && input.IsAtMap)
            {
                for (var left = input.MapLength(); left > 0; left--)
                {
                    input.PassOver();
                    input.SkipField();
                }
            }
            else if (input.ListLength() != Fields.Length) throw Reader.Expected($"a tuple of {Fields.Length}");
            var value = Create();
            foreach (var field in Fields) value = field.Read(value, input);
            return value;
        }

        internal override void Write(Packer output, T value, int depth)
        {
            depth = Packer.Deeper(depth);
            output.StartList(Fields.Length);
            foreach (var field in Fields) field.Write(output, value, depth);
        }

        internal override T Enter(T value, Reader keys, Patch patch)
        {
            var at = keys.Integer(0, int.MaxValue);
            return at < Fields.Length ? Fields[at].Apply(value, patch) : throw Patch.Misfit();
        }
    }

    internal sealed class NewtypeCodec<T> : RecordCodec<T>
    {
        public NewtypeCodec(Func<T> create, Func<Field<T>[]> fields) : base(create, fields)
        {
        }

        internal override T Read(Reader input) => Fields[0].Read(Create(), input);
        internal override void Write(Packer output, T value, int depth) => Fields[0].Write(output, value, depth);
        internal override T Enter(T value, Reader keys, Patch patch) => Fields[0].Enter(value, keys, patch);
        internal override T Resize(T value, Step step, Patch patch) => Fields[0].Resize(value, step, patch);
    }
}
