using System;
using System.Collections.Generic;
using System.IO;
using System.Json;
using System.Linq;
using System.Text.RegularExpressions;
using Decant.Protocol;
using Decant.Wire;
using Fields = System.Collections.Generic.Dictionary<object, object>;

namespace Decant.Tests
{
    /// <summary>Plays one case of the scripts in clients/conformance.</summary>
    sealed class ScriptPlayer
    {
        readonly Session session = new Session(0, "s", new Config { Doors = new[] { "a" }, Token = "t" }, new Random());
        readonly Queue<Fields> outputs = new Queue<Fields>();
        double now;

        public static IEnumerable<Test> AllCases()
        {
            var scripts = Directory.GetFiles(Cases.Folder, "*.script");
            Check.That(scripts.Length > 0, "there are no scripts");
            foreach (var script in scripts)
            {
                var parts = Regex.Split(File.ReadAllText(script), "\ncase ");
                foreach (var story in parts.Skip(1))
                {
                    var whole = $"{parts[0]}\n{story}";
                    yield return new Test { Name = story.Split('\n')[0], Run = () => new ScriptPlayer().Play(whole) };
                }
            }
        }

        void Play(string script)
        {
            Collect();
            foreach (var line in script.Split('\n'))
            {
                if (line.StartsWith("< ")) Parse(line).ForEach(Expect);
                if (!line.StartsWith("> ")) continue;
                Check.That(outputs.Count == 0, $"unexpected before \"{line}\": {Check.Show(outputs)}");
                foreach (var input in Parse(line))
                {
                    Apply(input);
                    Collect();
                }
            }
            Check.That(outputs.Count == 0, $"unexpected at the end: {Check.Show(outputs)}");
        }

        static List<Fields> Parse(string line)
        {
            var words = line.Split(' ');
            var first = new Fields { ["type"] = words[1] };
            foreach (var pair in words.Skip(2).Select(word => word.Split(new[] { '=' }, 2)))
            {
                var isJson = Regex.IsMatch(pair[1], "^([\\d[{\"]|true$|false$)");
                first[pair[0]] = isJson ? Cases.FromJson(JsonValue.Parse(pair[1])) : pair[1];
            }
            var times = Number(first, "times", 1);
            first.Remove("times");
            return Enumerable.Range(0, (int)times)
                .Select(step => first.ContainsKey("seq") ? new Fields(first) { ["seq"] = Number(first, "seq") + step } : first)
                .ToList();
        }

        static long Number(Fields fields, string key, long otherwise = 0) =>
            fields.TryGetValue(key, out var value) ? (long)value : otherwise;

        void Expect(Fields expected)
        {
            Check.That(outputs.Count > 0, $"nothing came, expected {Check.Show(expected)}");
            var output = outputs.Dequeue();
            var merged = new Fields(output);
            foreach (var field in expected) merged[field.Key] = field.Value;
            Check.Same(output, merged);
        }

        void Apply(Fields input)
        {
            var link = Number(input, "link");
            switch ((string)input["type"])
            {
                case "join": session.Join((string)input["actor"], (bool)input["subscribe"]); break;
                case "tell": Send(new ClientFrame.Tell(), input); break;
                case "ask": Send(new ClientFrame.Ask(), input); break;
                case "watch": case "misfit": session.Watch(Number(input, "channel")); break;
                case "leave": session.Leave(Number(input, "channel")); break;
                case "token":
                    var filler = new string('x', (int)Number(input, "bytes"));
                    session.SetToken(input.TryGetValue("token", out var token) ? (string)token : filler);
                    break;
                case "renews": session.Renews = true; break;
                case "opened": session.HandleOpened(now, link); break;
                case "broken": session.HandleBroken(now, link); break;
                case "wait": WaitUntil(now + Number(input, "ms")); break;
                case "sleep": session.HandleSleep(); break;
                case "stall": session.HandleTimeout(now += Number(input, "ms")); break;
                default: session.HandleFrame(now, link, Cases.Build<DoorFrame>(input)); break;
            }
        }

        void Send(ClientFrame.Message message, Fields input)
        {
            message.Name = "m";
            message.Body = new Body(new byte[Number(input, "bytes", 1)]);
            try
            {
                session.Send(Number(input, "channel"), message);
            }
            catch (DecantException)
            {
                outputs.Enqueue(new Fields { ["type"] = "refused" });
            }
        }

        void WaitUntil(double later)
        {
            while (session.Deadline <= later)
            {
                session.HandleTimeout(now = Math.Max(now, session.Deadline));
                Collect();
            }
            now = later;
        }

        void Collect()
        {
            while (session.Events.Count > 0) outputs.Enqueue(Describe(session.Events.Dequeue()));
            var frames = new List<Addressed>();
            session.TakeFrames(now, frames);
            foreach (var next in frames)
            {
                // A script's bodies are only zeros, which are no MessagePack value.
                var message = next.Frame as ClientFrame.Message;
                var fields = message == null ? Cases.Describe(next.Frame) : new Fields
                {
                    ["type"] = Cases.NameOf(message.GetType()),
                    ["channel"] = message.Channel, ["seq"] = message.Seq, ["received"] = message.Received,
                };
                if (next.Frame is ClientFrame.Join join && join.Repeat == null) fields["repeat"] = false;
                outputs.Enqueue(new Fields(fields) { ["link"] = next.Link });
            }
        }

        static Fields Describe(SessionEvent news)
        {
            if (news is SessionEvent.Noticed noticed) return Cases.Describe(noticed.Notice);
            var fields = Cases.Describe(news);
            if (news is SessionEvent.Delivered delivered)
            {
                fields["seq"] = delivered.Delivery.Seq;
                fields["kind"] = Cases.NameOf(delivered.Delivery.GetType());
            }
            return fields;
        }
    }
}
