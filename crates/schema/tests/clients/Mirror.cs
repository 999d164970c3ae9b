using System;
using System.Collections.Generic;
using System.Linq;
using Decant;

static class Program
{
    public static Pending<ulong> OnlyCompiled(Client client)
    {
        var room = Game.RoomActor.Subscribe(client, "7");
        room.OnPaid += paid => Console.WriteLine(paid.Coins);
        room.Watch().Changed += (view, changes) => Sorted(changes.Added(view.Rows));
        // A variant has its fields itself.
        Console.WriteLine(new Game.System.Equals2 { ToString2 = "text" });
#if WRONG_FIELD
        room.TellPay(new Game.Pay { Gems = 1 });
#elif WRONG_TYPE
        room.TellPay(new Game.Pay { Coins = "1" });
#elif WRONG_BODY
        room.TellPay(new Game.All());
#endif
        return room.AskPay(new Game.Pay { Coins = ulong.MaxValue });
    }

    static string Sorted(IEnumerable<uint> keys) => string.Join(",", keys.OrderBy(key => key));

    static void Main()
    {
        var mirror = new Mirror<Game.All>(Game.Codecs.All, () => { });
        mirror.Changed += (view, changes) => Console.WriteLine(
            (changes.IsFirst ? "first " : "") + BitConverter.ToString(Game.Codecs.All.Encode(view).Bytes).Replace("-", "")
            + $" +{Sorted(changes.Added(view.Rows))} -{Sorted(changes.Removed(view.Rows))}"
            + $" ~{Sorted(changes.Updated(view.Rows))} {changes.Has(view.Zoo)}".ToLowerInvariant());
        mirror.Stale += _ => Console.WriteLine("stale");
        for (string line; (line = Console.ReadLine()) != null;)
        {
            foreach (var frame in line.Split(' '))
            {
                var hex = frame.Split(':')[1];
                var body = Enumerable.Range(0, hex.Length / 2).Select(at => Convert.ToByte(hex.Substring(2 * at, 2), 16));
                mirror.Apply(frame.StartsWith("whole", StringComparison.Ordinal), new Body(body.ToArray()));
                if (mirror.HasView) break;
            }
        }
    }
}
