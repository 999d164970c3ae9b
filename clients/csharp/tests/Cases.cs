using System;
using System.Collections.Generic;
using System.IO;
using System.Json;
using System.Linq;
using Decant.Bodies;
using Fields = System.Collections.Generic.Dictionary<object, object>;

namespace Decant.Tests
{
    /// <summary>Translates between the files in clients/conformance and the library's frames and events.</summary>
    static class Cases
    {
        public static readonly string Folder = Path.Combine(AppContext.BaseDirectory, "../../clients/conformance");

        public static object FromJson(JsonValue json)
        {
            if (json is JsonObject map) return map.ToDictionary(it => (object)it.Key, it => FromJson(it.Value));
            if (json is JsonArray items) return items.Select(FromJson).ToArray();
            if (json == null) return null;
            if (json.JsonType == JsonType.String) return (string)json;
            if (json.JsonType == JsonType.Boolean) return (bool)json;
            return long.TryParse(json.ToString(), out var whole) ? (object)whole : (double)json;
        }

        public static byte[] FromHex(string hex)
        {
            hex = hex.Replace(" ", "");
            return Enumerable.Range(0, hex.Length / 2).Select(at => Convert.ToByte(hex.Substring(2 * at, 2), 16)).ToArray();
        }

        /// <summary>Makes the frame of the family <typeparamref name="T"/> that has these fields.</summary>
        public static T Build<T>(Fields fields)
        {
            var type = typeof(T).GetNestedTypes().Single(it => NameOf(it) == (string)fields["type"]);
            fields = new Fields(fields);
            if (fields.TryGetValue("code", out var code))
                fields["code"] = Enum.GetNames(typeof(Code)).Single(name => Member.SnakeCase(name) == (string)code);
            // The files leave out what doesn't matter to a case.
            var frame = Activator.CreateInstance(type);
            foreach (var member in Member.Of(type).Where(it => fields.ContainsKey(it.Name)))
                member.Set(frame, Mapper.Map(fields[member.Name], member.Type));
            return (T)frame;
        }

        /// <summary>A frame or an event, in the form that the files have.</summary>
        public static Fields Describe(object thing)
        {
            var fields = new Fields { ["type"] = NameOf(thing.GetType()) };
            foreach (var member in Member.Of(thing.GetType()))
            {
                var value = member.Get(thing);
                if (value is Enum) value = Member.SnakeCase(value.ToString());
                fields[member.Name] = value is Body body ? body.As<object>() : value;
            }
            return fields;
        }

        public static string NameOf(Type type) => Member.SnakeCase(type.Name.Replace("Bare", ""));
    }
}
