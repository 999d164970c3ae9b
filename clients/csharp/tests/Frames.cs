using System;
using System.Collections.Generic;
using System.IO;
using System.Json;
using System.Linq;
using Decant.Wire;
using Fields = System.Collections.Generic.Dictionary<object, object>;

namespace Decant.Tests
{
    /// <summary>The cases in clients/conformance/frames.json.</summary>
    static class Frames
    {
        static JsonValue[] Examples(string kind) =>
            ((JsonArray)JsonValue.Parse(File.ReadAllText(Path.Combine(Cases.Folder, "frames.json")))[kind]).ToArray();

        public static void AClientsFramesAreWrittenAsTheExamplesShow()
        {
            foreach (var example in Examples("client"))
            {
                var frame = Cases.Build<ClientFrame>((Fields)Cases.FromJson(example["frame"]));
                Check.Same(MessagesOf(frame).Single(), Cases.FromHex(example["hex"]));
            }
        }

        public static void ManyOfADoorsFramesAreReadFromOneMessage()
        {
            var message = Examples("door").SelectMany(example => Cases.FromHex(example["hex"])).ToArray();
            var expected = Examples("door").Select(example => Cases.FromJson(example["frame"]));
            Check.Same(FrameReader.ReadAll(message).Select(Cases.Describe), expected);
        }

        public static void MalformedFramesAreRefused()
        {
            foreach (var example in Examples("malformed_door"))
                Check.Throws<FormatException>(() => FrameReader.ReadAll(Cases.FromHex(example["hex"])));
        }

        public static void EveryMessageIsSmallAndPiecesMakeTheirFrame()
        {
            var body = Enumerable.Range(0, 10000).Select(it => (byte)it).ToArray();
            var large = new ClientFrame.Tell { Name = "m", Body = new Body(body) };
            var messages = MessagesOf(new ClientFrame.Ping(), large, new ClientFrame.Ping(), new ClientFrame.Ping());
            Check.Same(messages.Select(it => it.Length), new[] { 1, 4000, 4000, 2020, 2 });
            var pieces = messages.GetRange(1, 3);
            Check.Same(pieces.Select(it => it.Take(2)), new[] { new[] { 15, 0 }, new[] { 15, 0 }, new[] { 15, 1 } });
            Check.Same(pieces.SelectMany(it => it.Skip(4)), Cases.FromHex("04 00 00 00 01 6d 904e").Concat(body));
        }

        static List<byte[]> MessagesOf(params ClientFrame[] frames)
        {
            var messages = new List<byte[]>();
            new FrameWriter().Write(frames, messages.Add);
            return messages;
        }
    }
}
