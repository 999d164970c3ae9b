using System;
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
                var writer = new FrameWriter();
                writer.TryAdd(Cases.Build<ClientFrame>((Fields)Cases.FromJson(example["frame"])));
                Check.Same(writer.Take(), Cases.FromHex(example["hex"]));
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

        public static void AMessageHoldsNoMoreThanADoorAccepts()
        {
            var writer = new FrameWriter();
            var large = new ClientFrame.Tell { Name = "m", Body = new Body(new byte[700000]) };
            Check.Same(new[] { writer.TryAdd(large), writer.TryAdd(large) }, new[] { true, false });
            Check.That(writer.Take().Length < 700100, "the refused frame was left in the message");
            while (writer.TryAdd(new ClientFrame.Ping())) { }
            Check.Same(writer.Take().Length, ClientFrame.MaxFramesPerMessage);
        }
    }
}
