using System;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.Linq;
using System.Reflection;
using System.Runtime.CompilerServices;
using System.Text.RegularExpressions;

namespace Decant.Bodies
{
    /// <summary>A field or a property that goes into a body, or one of an enum's values.</summary>
    internal sealed class Member
    {
        const BindingFlags Public = BindingFlags.Public | BindingFlags.Instance;

        static readonly ConcurrentDictionary<Type, Member[]> Known = new ConcurrentDictionary<Type, Member[]>();

        public readonly string Name;
        public readonly Type Type;
        /// <summary>Whether a body may lack it.</summary>
        public readonly bool IsOptional;
        /// <summary>Whether a collection may have it and still be no more than its items.</summary>
        public readonly bool IsOfAnyCollection;
        public readonly Func<object, object> Get;
        public readonly Action<object, object> Set;

        Member(FieldInfo field)
        {
            // Rust spells a variant as C# does, and a field in snake case.
            Name = GivenName(field) ?? (field.IsLiteral ? field.Name : SnakeCase(field.Name));
            Type = field.FieldType;
            IsOptional = MayBeAbsent(field, Type);
            // An iterator that the compiler makes can have its arguments as fields.
            IsOfAnyCollection = field.DeclaringType.IsDefined(typeof(CompilerGeneratedAttribute), false);
            Get = field.GetValue;
            Set = field.SetValue;
        }

        Member(PropertyInfo property)
        {
            Name = GivenName(property) ?? SnakeCase(property.Name);
            Type = property.PropertyType;
            IsOptional = MayBeAbsent(property, Type);
            IsOfAnyCollection = property.Name == "Count" || property.Name == "Capacity"
                || IsIn("System.", property.DeclaringType)
                || property.ReflectedType.GetInterfaces().Any(it => IsIn("System.Collections.", it) && it.GetProperty(property.Name) != null);
            var whole = WithBothAccessors(property);
            var field = whole == null ? BackingField(property) : null;
            Get = (whole ?? property).GetValue;
            Set = field == null ? (Action<object, object>)(whole ?? property).SetValue : field.SetValue;
        }

        public static Member[] Of(Type type) => Known.GetOrAdd(type, _ => Find(type).ToArray());

        /// <summary>Whether the type has a value, of which no part can be written or read.</summary>
        public static bool AreAllPrivateIn(Type type) => Of(type).Length == 0 && HasPrivateFields(type);

        public static string SnakeCase(string name) =>
            Regex.Replace(name, "(?<=[a-z0-9])(?=[A-Z])|(?<=[A-Z])(?=[A-Z][a-z])", "_").ToLowerInvariant();

        static IEnumerable<Member> Find(Type type)
        {
            var fields = type.GetFields(type.IsEnum ? BindingFlags.Public | BindingFlags.Static : Public);
            // A property with neither a setter nor a field is computed, like a vector's length, except in an anonymous type.
            var isAnonymous = type.IsDefined(typeof(CompilerGeneratedAttribute), false);
            var properties = type.GetProperties(Public)
                .Where(it => it.GetIndexParameters().Length == 0)
                .Where(it => isAnonymous || WithBothAccessors(it) != null || BackingField(it) != null);
            return fields.Select(it => new Member(it)).Concat(properties.Select(it => new Member(it)));
        }

        /// <summary>A private setter can't be seen through a derived type, and an override may have one accessor only.</summary>
        static PropertyInfo WithBothAccessors(PropertyInfo property) =>
            new[] { property.DeclaringType, property.GetAccessors()[0].GetBaseDefinition().DeclaringType }
                .Select(type => type.GetProperty(property.Name, Public | BindingFlags.DeclaredOnly))
                .FirstOrDefault(it => it.CanRead && it.CanWrite);

        /// <summary>The field that the compiler makes for a property such as <c>int Level { get; }</c>.</summary>
        static FieldInfo BackingField(PropertyInfo property) =>
            property.DeclaringType.GetField($"<{property.Name}>k__BackingField", BindingFlags.NonPublic | BindingFlags.Instance);

        static bool HasPrivateFields(Type type) =>
            type != null
            && (type.GetFields(BindingFlags.NonPublic | BindingFlags.Instance).Any() || HasPrivateFields(type.BaseType));

        static bool IsIn(string space, Type type) => (type.Namespace + ".").StartsWith(space, StringComparison.Ordinal);

        static bool MayBeAbsent(MemberInfo member, Type type) =>
            Nullable.GetUnderlyingType(type) != null || member.IsDefined(typeof(MayBeAbsentAttribute), true);

        static string GivenName(MemberInfo member) => member.GetCustomAttribute<WireNameAttribute>()?.Name;
    }
}
