using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Decant;
using Game;

static class Watcher
{
    /// <summary>Each unit's part of the checksum.</summary>
    static readonly Dictionary<uint, long> Parts = new Dictionary<uint, long>();

    static void Check(Sight sight, Changes changes)
    {
        if (changes.IsFirst != (Parts.Count == 0)) throw new Exception("a patch didn't fit");
        foreach (var id in changes.Removed(sight.Units)) Parts.Remove(id);
        foreach (var id in changes.Added(sight.Units).Concat(changes.Updated(sight.Units)))
            Parts[id] = id + (long)(8 * (sight.Units[id].X + sight.Units[id].Y)) + sight.Units[id].Health;
        var sum = Parts.Values.Sum() + sight.Fallen.Sum(id => (long)id) + sight.News.Sum(line => line.Length);
        if (sum != sight.Checksum) throw new Exception($"tick {sight.Tick} is wrong");
    }

    static void Main(string[] arguments)
    {
        var client = new Client(new Config { Doors = arguments[1].Split(' '), Token = arguments[2], PinnedCertificates = arguments[4] });
        var mirror = arguments[0] == "siege" ? SiegeActor.Join(client, "1").Watch() : SkirmishActor.Join(client, "1").Watch();
        mirror.Changed += Check;
        while (true)
        {
            var line = Task.Run(() => Console.ReadLine());
            for (; !line.IsCompleted || !mirror.HasView; Thread.Sleep(5)) client.Poll();
            if (line.Result == null) return;
            Console.WriteLine(BitConverter.ToString(Codecs.Sight.Encode(mirror.View).Bytes).Replace("-", ""));
        }
    }
}
