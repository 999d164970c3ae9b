using System;

namespace Decant.Typed
{
    internal enum Step { Replace, Members, Remove, TableOfMembers, Elements, Splice, TableOfElements, Keys }

    /// <summary>Applies a patch of docs/client-protocol.md in place. After an error, the value may be partly changed.</summary>
    internal sealed class Patch
    {
        public readonly Changes Changes = new Changes();
        public readonly Reader Input;
        /// <summary>While a table's cell is being set, these have the rest of its path, and its value.</summary>
        Reader path, column;
        int keysLeft;

        public Patch(byte[] body) => Input = new Reader(body) { Changes = Changes };

        public static FormatException Misfit() => new FormatException("a patch doesn't fit the mirror");

        /// <summary>Applies what comes next to this value, and returns the result.</summary>
        public T Apply<T>(Codec<T> codec, T value)
        {
            if (column == null ? !Input.IsAtList : keysLeft-- == 0) return Replace(codec, value);
            if (column != null) return codec.Enter(value, path, this);
            for (var steps = Input.ListLength(); steps > 0; steps--) value = ApplyStep(codec, value);
            return value;
        }

        public T Replace<T>(Codec<T> codec, T old) => codec.Merge(old, (column ?? Input).Read(codec), Changes);

        /// <summary>Reads what comes next as the value for a new key.</summary>
        public T Create<T>(Codec<T> codec)
        {
            if (column != null) return keysLeft == 0 ? column.Read(codec) : throw Misfit();
            if (Input.IsAtList && (Input.ListLength() != 1 || Input.ListLength() != 2 || ReadStep() != Step.Replace)) throw Misfit();
            return Input.Read(codec);
        }

        /// <summary>Whether what comes next replaces its value whole. It is not for the cell of a table.</summary>
        public bool IsAtNewValue()
        {
            var at = Input.At;
            var isNew = !Input.IsAtList || (Input.ListLength() > 0 && Input.ListLength() > 0 && ReadStep() == Step.Replace);
            Input.At = at;
            return isNew;
        }

        /// <summary>Reads where a splice begins among so many items, and how many it removes.</summary>
        public int BeginSplice(Step step, int length, out int removed)
        {
            if (step != Step.Splice) throw Misfit();
            var at = (int)Input.Integer(0, (ulong)length);
            removed = (int)Input.Integer(0, (ulong)(length - at));
            return at;
        }

        /// <summary>Drops what comes next, which is for a field that only a newer game has.</summary>
        public void Skip() => (column ?? Input).PassOver();

        Step ReadStep() => (Step)Input.Integer(0, (ulong)Step.Keys);

        T ApplyStep<T>(Codec<T> codec, T value)
        {
            var length = Input.ListLength();
            var step = ReadStep();
            switch (step)
            {
                case Step.Replace:
                    return Replace(codec, value);
                case Step.Members: case Step.Elements:
                    for (var left = Input.MapLength(); left > 0; left--) value = codec.Enter(value, Input, this);
                    return value;
                case Step.TableOfMembers: case Step.TableOfElements:
                    return ApplyTable(codec, value, length / 2 - 1);
                default:
                    return codec.Resize(value, step, this);
            }
        }

        T ApplyTable<T>(Codec<T> codec, T value, int columns)
        {
            var keys = Input.PassOver();
            for (int rows = keys.ListLength(), keysAt = keys.At; columns > 0; columns--, keys.At = keysAt)
            {
                path = Input.PassOver();
                column = Input.Column(rows);
                for (int row = 0, depth = path.ListLength(), pathAt = path.At; row < rows; row++, path.At = pathAt)
                {
                    keysLeft = depth;
                    value = codec.Enter(value, keys, this);
                }
            }
            column = null;
            return value;
        }
    }
}
