namespace Decant
{
    /// <summary>Rust's <c>()</c>.</summary>
    public struct Nothing
    {
    }

    /// <summary>A dictionary's key that is an option in Rust. A dictionary takes no bare null.</summary>
    public struct Key<T>
    {
        /// <summary>Wraps a value, or null.</summary>
        public Key(T value) => Value = value;

        /// <summary>What is inside.</summary>
        public T Value { get; }
    }
}
