namespace Decant
{
    /// <summary>
    /// Rust's <c>Some</c> around a value that may be null itself. An <c>Option&lt;Option&lt;String&gt;&gt;</c> is a
    /// <c>Some&lt;string&gt;</c>: null is <c>None</c>, and one whose value is null is <c>Some(None)</c>.
    /// </summary>
    public sealed class Some<T> : ISome
    {
        /// <summary>Wraps a value, or null.</summary>
        public Some(T value) => Value = value;

        /// <summary>What is inside.</summary>
        public T Value { get; }

        object ISome.Value => Value;

        /// <summary>Whether the other has an equal value.</summary>
        public override bool Equals(object other) => other is Some<T> && Equals(Value, ((Some<T>)other).Value);

        /// <summary>That of the value.</summary>
        public override int GetHashCode() => Value == null ? 0 : Value.GetHashCode();

        /// <summary>As Rust would show it.</summary>
        public override string ToString() => $"Some({(Value == null ? "None" : Value.ToString())})";
    }

    internal interface ISome
    {
        object Value { get; }
    }
}
