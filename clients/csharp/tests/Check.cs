using System;
using System.Collections;
using System.Linq;
using System.Threading.Tasks;

namespace Decant.Tests
{
    static class Check
    {
        public static void That(bool condition, string otherwise)
        {
            if (!condition) throw new Exception(otherwise);
        }

        /// <summary>Compares lists and maps by their contents.</summary>
        public static void Same(object actual, object expected) =>
            That(Show(actual) == Show(expected), $"got {Show(actual)}, expected {Show(expected)}");

        public static T Throws<T>(Action action) where T : Exception
        {
            try
            {
                action();
            }
            catch (T error)
            {
                return error;
            }
            throw new Exception($"no {typeof(T).Name} was thrown");
        }

        public static async Task<DecantException> Fails(Pending call, Scope scope, Code code)
        {
            try
            {
                await call;
            }
            catch (DecantException error)
            {
                That(error.Scope == scope && error.Code == code, $"expected {scope} {code}, got {error.Scope} {error}");
                return error;
            }
            throw new Exception($"it succeeded, and should have failed with {code}");
        }

        public static string Show(object value)
        {
            if (value is string text) return $"\"{text}\"";
            if (value is IDictionary map)
            {
                var entries = map.Keys.Cast<object>().Select(key => $"{key}: {Show(map[key])}");
                return "{" + string.Join(", ", entries.OrderBy(entry => entry, StringComparer.Ordinal)) + "}";
            }
            if (value is IEnumerable items) return "[" + string.Join(", ", items.Cast<object>().Select(Show)) + "]";
            return value?.ToString() ?? "null";
        }
    }
}
