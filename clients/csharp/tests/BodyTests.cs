using System;
using System.Collections.Generic;
using System.Linq;

namespace Decant.Tests
{
    static class BodyTests
    {
        enum Direction { Up, [WireName("down")] Down }

        struct Point
        {
            public float X, Y;

            public Point Mirrored => new Point { X = Y, Y = X };
        }

        sealed class Profile
        {
            public string PlayerName;
            [WireName("type")] public Direction? Kind;

            public ulong BestHTTPScore { get; set; }
            public List<Point> Path { get; set; }
            public HashSet<Direction> Seen { get; set; }
            public IDictionary<int, byte[]> Items { get; set; }
        }

        sealed class Immutable
        {
            public Immutable(int level) => Level = level;

            public int Level { get; }
            public int Next => Level + 1;
        }

        class Purse
        {
            int coins = 3;

            public int Coins { get { return coins; } private set { coins = value; } }
            public virtual int Gems { get; set; }
            public virtual int Keys { get; set; }
        }

        sealed class Hero : Purse
        {
            public int Level { get; set; }
            public override int Gems => base.Gems;
            public override int Keys { set { base.Keys = value; } }
        }

        sealed class Deck : List<int>
        {
        }

        sealed class NamedDeck : List<int>
        {
            public string Name = "fire";
        }

        class Listed : IEnumerable<int>
        {
            public bool IsReadOnly { get; } = true;
            public IEnumerator<int> GetEnumerator() => UpTo(1).GetEnumerator();
            System.Collections.IEnumerator System.Collections.IEnumerable.GetEnumerator() => GetEnumerator();
        }

        sealed class Hand : Listed, ICollection<int>
        {
            public int Count { get; } = 1;
            public void Add(int item) => throw new NotSupportedException();
            public bool Remove(int item) => throw new NotSupportedException();
            public void Clear() => throw new NotSupportedException();
            public bool Contains(int item) => item == 1;
            public void CopyTo(int[] array, int index) => array[index] = 1;
        }

#pragma warning disable 649 // The mapper sets these.
        sealed class Sparse
        {
            public string PlayerName;
            public int? Level;
            [MayBeAbsent] public string Title;
        }

        /// <summary>These members are called ok and err in a body, so they fit no Rust Result.</summary>
        sealed class Naive
        {
            public int? Ok;
            public string Err;
        }

        sealed class Outcome
        {
            [WireName("Ok")] public int? Ok;
            [WireName("Err"), MayBeAbsent] public string Err;
        }
#pragma warning restore 649

        static string Times(int count, string hex) => string.Concat(Enumerable.Repeat(hex, count));

        static Dictionary<int, bool> Map(int count) => Enumerable.Range(0, count).ToDictionary(key => key, key => true);

        static void Encodes<T>(T value, string hex)
        {
            Check.Same(Body.From(value).Bytes, Cases.FromHex(hex));
            Check.Same(new Body(Cases.FromHex(hex)).As<T>(), value);
        }

        /// <summary>The bytes are from the MessagePack specification.</summary>
        public static void NumbersTakeTheirShortestForm()
        {
            Encodes(127, "7f");
            Encodes(128, "cc 80");
            Encodes(256, "cd 0100");
            Encodes(65536, "ce 00010000");
            Encodes(1L << 32, "cf 0000000100000000");
            Encodes(ulong.MaxValue, "cf ffffffffffffffff");
            Encodes(-32, "e0");
            Encodes(-33, "d0 df");
            Encodes(-129, "d1 ff7f");
            Encodes(-32769, "d2 ffff7fff");
            Encodes(long.MinValue, "d3 8000000000000000");
            Encodes(-1.5f, "ca bfc00000");
            Encodes(1.5, "cb 3ff8000000000000");
        }

        public static void EachLengthHasItsForm()
        {
            Encodes("é", "a2 c3a9");
            Encodes(new string('a', 32), "d9 20" + Times(32, "61"));
            Encodes(new string('a', 256), "da 0100" + Times(256, "61"));
            Encodes(new string('a', 65536), "db 00010000" + Times(65536, "61"));
            Encodes(new byte[1], "c4 01 00");
            Encodes(new byte[256], "c5 0100" + Times(256, "00"));
            Encodes(new byte[65536], "c6 00010000" + Times(65536, "00"));
            Encodes(new sbyte[] { -1, 5 }, "92 ff 05");
            Encodes(new int[15], "9f" + Times(15, "00"));
            Encodes(new int[16], "dc 0010" + Times(16, "00"));
            Encodes(new int[65536], "dd 00010000" + Times(65536, "00"));
            Encodes(Map(16), "de 0010" + string.Concat(Map(16).Keys.Select(key => $"{key:x2}c3")));
            Check.Same(Body.From(Map(65536)).As<Dictionary<int, bool>>().Count, 65536);
        }

        public static void AnObjectHasRustsNamesAndComesBackTheSame()
        {
            var body = Body.From(new Profile
            {
                PlayerName = "ann", Kind = Direction.Down, BestHTTPScore = 7,
                Path = new List<Point> { new Point { X = 1, Y = 2 } }, Seen = new HashSet<Direction> { Direction.Up },
                Items = new Dictionary<int, byte[]> { [3] = new byte[] { 4 } },
            });
            Check.Same(
                Check.Show(body.As<object>()),
                "{best_http_score: 7, items: {3: [4]}, path: [{x: 1, y: 2}], player_name: \"ann\", " +
                "seen: [\"Up\"], type: \"down\"}");
            Check.Same(Body.From(body.As<Profile>()).Bytes, body.Bytes);
            Check.Same(Body.From(new { player_name = "bob", extra = 1 }).As<Sparse>().PlayerName, "bob");
        }

        public static void NoObjectArrivesEmptyForWantOfSetters()
        {
            var body = Body.From(new Immutable(7));
            Check.Same(Check.Show(body.As<object>()), "{level: 7}");
            Check.Same(body.As<Immutable>().Level, 7);
            Check.Same(Check.Show(Body.From(new Hero()).As<object>()), "{coins: 3, gems: 0, keys: 0, level: 0}");
            var hero = Body.From(new { coins = 5, gems = 6, keys = 7, level = 1 }).As<Hero>();
            Check.Same(new[] { hero.Coins, hero.Gems, hero.Keys }, new[] { 5, 6, 7 });
            Check.Throws<ArgumentException>(() => Body.From(new KeyValuePair<int, int>(1, 2)));
            Check.Throws<ArgumentException>(() => Body.From(Tuple.Create(1, 2)));
            Check.Same(Body.From(new { }).Bytes, Cases.FromHex("80"));
        }

        /// <summary>The names of its parts are gone at run time, and by position they could be swapped.</summary>
        public static void AValueTupleIsRefused()
        {
            Check.Throws<ArgumentException>(() => Body.From((x: 3, y: 4)));
            Check.Throws<ArgumentException>(() => Body.From(new { to = (3, 4) }));
        }

        public static void AnArrayOfTwoDimensionsIsNotFlattened() =>
            Check.Throws<ArgumentException>(() => Body.From(new int[2, 2]));

        public static void AnIntegerIsNotRoundedToAFloat()
        {
            Check.Throws<FormatException>(() => Body.From(16777217).As<float>());
            Check.Throws<FormatException>(() => Body.From(76561198000000001).As<double>());
            Check.Throws<FormatException>(() => Body.From(long.MaxValue).As<double>());
            Check.Throws<FormatException>(() => Body.From(ulong.MaxValue).As<double>());
            Check.Same(Body.From(-16777216).As<float>(), -16777216f);
            Check.Same(Body.From(1UL << 63).As<double>(), Math.Pow(2, 63));
            Check.Same(Body.From(long.MinValue).As<float>(), (float)long.MinValue);
        }

        public static void ALargeNumberDoesNotBecomeInfinite()
        {
            Check.Throws<FormatException>(() => Body.From(1e300).As<float>());
            Check.Same(Body.From(double.NegativeInfinity).As<float>(), float.NegativeInfinity);
        }

        public static void AFractionIsNotRounded()
        {
            Check.Throws<FormatException>(() => Body.From(0.1).As<float>());
            Check.Same(Body.From(0.1f).As<float>(), 0.1f);
            Check.Same(Body.From(0.5).As<float>(), 0.5f);
            Check.Same(float.IsNaN(Body.From(double.NaN).As<float>()), true);
        }

        public static void HalfOfASurrogatePairIsRefused()
        {
            const string Smile = "\U0001F600";
            foreach (var cut in new object[] { "a" + Smile[0], Smile[1] + "a", Smile[0] + Smile, Smile[0] })
                Check.Throws<ArgumentException>(() => Body.From(cut));
            Check.Same(Body.From(Smile + Smile).As<string>(), Smile + Smile);
        }

        public static void KeysThatDifferAreNotMerged()
        {
            var floors = new[] { 0, 1 }.ToDictionary(z => new { x = 1, y = 2, z }, z => z);
            Check.Throws<FormatException>(() => Body.From(floors).As<Dictionary<Point, int>>());
        }

        public static void ElementsAreNotMergedInASet()
        {
            var floors = Body.From(new[] { 0, 1 }.Select(z => new { x = 1, y = 2, z }).ToArray());
            Check.Throws<FormatException>(() => floors.As<HashSet<Point>>());
            Check.Throws<FormatException>(() => Body.From(new[] { 0.1, 0.1 + 1e-12 }).As<SortedSet<float>>());
            Check.Same(floors.As<Queue<Point>>().Count, 2);
            Check.Same(Body.From(new[] { 2, 1 }).As<SortedSet<int>>(), new[] { 1, 2 });
        }

        public static void AByteDoesNotBecomeNegative()
        {
            Check.Throws<FormatException>(() => Body.From(new byte[] { 200 }).As<sbyte[]>());
            Check.Throws<FormatException>(() => Body.From(new byte[] { 200 }).As<IList<sbyte>>());
            Check.Same(Body.From(new byte[] { 200 }).As<IList<byte>>(), new[] { 200 });
        }

        public static void AnEmptyMapIsNoZero()
        {
            Check.Throws<FormatException>(() => Body.From(new { }).As<decimal>());
            Check.Throws<FormatException>(() => Body.From(new { }).As<DateTime>());
            Check.Throws<FormatException>(() => Body.From(new { }).As<KeyValuePair<int, int>>());
        }

        public static void AnIntegerOf128BitsIsOnlyReadAsItsBytes()
        {
            var seven = new Body(Cases.FromHex("c4 10" + Times(15, "00") + "07"));
            Check.Same(seven.As<byte[]>()[15], 7);
            var error = Check.Throws<FormatException>(() => seven.As<ulong>());
            Check.That(error.Message.Contains("u128"), error.Message);
        }

        public static void AStackComesBackWithTheSameTop() =>
            Check.Same(Body.From(new Stack<int>(new[] { 1, 2, 3 })).As<Stack<int>>().Peek(), 3);

        static IEnumerable<int> UpTo(int last)
        {
            for (var number = 1; number <= last; number++) yield return number;
        }

        public static void ACollectionThatHasMembersOfItsOwnIsRefused()
        {
            Check.Same(Body.From(new Deck { 1 }).Bytes, Cases.FromHex("91 01"));
            Check.Same(Body.From(new[] { 0 }.Select(it => it + 1)).Bytes, Cases.FromHex("91 01"));
            Check.Same(Body.From(UpTo(1)).Bytes, Cases.FromHex("91 01"));
            Check.Throws<ArgumentException>(() => Body.From(new NamedDeck { 1 }));
        }

        public static void APropertyThatACollectionsInterfaceDemandsIsNoMemberOfItsOwn()
        {
            Check.Same(Body.From(new Hand()).Bytes, Cases.FromHex("91 01"));
            Check.Throws<ArgumentException>(() => Body.From(new Listed()));
        }

        public static void ANilInsideRustsSomeIsNotNoneAndGoesBackAsItCame()
        {
            var someNone = new Body(Cases.FromHex("d4 7f 01"));
            Check.Throws<FormatException>(() => someNone.As<int?>());
            Check.Same(someNone.As<Some<int?>>(), new Some<int?>(null));
            Check.Same(Body.From(new Some<int?>(7)).As<Some<int?>>().Value, 7);
            Check.Same(Body.From(null).As<Some<int?>>(), null);
            var twice = Cases.FromHex("d4 7f 02");
            Check.Same(Body.From(new Body(twice).As<object>()).Bytes, twice);
        }

        static Body Variant(string name, object value) => Body.From(new Dictionary<string, object> { [name] = value });

        public static void ABodyOfAnotherShapeIsNeverReadAsDefaults()
        {
            Check.Throws<FormatException>(() => Variant("Err", "poor").As<Naive>());
            Check.Throws<FormatException>(() => Variant("Other", 1).As<Outcome>());
            Check.Throws<FormatException>(() => Body.From(new { secs = 1, nanos = 2 }).As<DateTime>());
            Check.Throws<FormatException>(() => Body.From(65).As<char>());
            var missing = Check.Throws<FormatException>(() => Body.From(new { x = 1 }).As<Point>());
            Check.That(missing.Message.StartsWith("y is missing"), missing.Message);
            Check.Throws<FormatException>(() => Body.From(new { level = 1 }).As<Sparse>());
            Check.Same(Variant("Err", "poor").As<Outcome>().Err, "poor");
        }

        public static void AValueThatDoesNotFitIsAnErrorThatNamesItsMember()
        {
            var misfit = Body.From(new { path = new[] { new { x = "far" } } });
            var error = Check.Throws<FormatException>(() => misfit.As<Profile>());
            Check.That(error.Message.StartsWith("path: x: "), error.Message);
            Check.Throws<FormatException>(() => Body.From(256).As<byte>());
            Check.Throws<FormatException>(() => Body.From(1.5).As<int>());
            Check.Throws<FormatException>(() => Body.From(null).As<int>());
            Check.Throws<FormatException>(() => Body.From("Left").As<Direction>());
            Check.Throws<ArgumentException>(() => Body.From(DateTime.Now));
            var cycle = new List<object>();
            cycle.Add(cycle);
            Check.Throws<ArgumentException>(() => Body.From(cycle));
        }

        static object Within(int levels, object value) => levels == 0 ? value : new[] { Within(levels - 1, value) };

        public static void ABodyHasAtMost64LevelsOfWhichTheLastMayBeEmpty()
        {
            Body.From(Within(64, 1));
            foreach (var empty in new object[] { new int[0], new Dictionary<int, int>(), new object() })
            {
                Body.From(Within(63, empty));
                Check.Throws<ArgumentException>(() => Body.From(Within(64, empty)));
            }
        }

        public static void TheLevelsOfABodyCountWhereItIsPassedOn()
        {
            Body fits = Body.From(Within(63, 1)), deepest = Body.From(Within(64, 1));
            Body.From(new[] { fits });
            Codec.List(Codec.Opaque).Encode(new List<Body> { fits });
            Check.Throws<ArgumentException>(() => Body.From(new[] { deepest }));
            Check.Throws<ArgumentException>(() => Codec.List(Codec.Opaque).Encode(new List<Body> { deepest }));
        }

        public static void AMirrorCopiesItsBytesOnlyIfTheirLengthChanges()
        {
            var mirror = new Mirror<byte[]>(Codec.Bytes, null);
            mirror.Apply(true, Body.From(new byte[] { 1, 2, 3 }));
            var first = mirror.View;
            mirror.Changed += (view, changes) => Check.That(changes.Has(view), "no change was reported");
            mirror.Apply(false, Body.From(new[] { new object[] { 5, 1, 1, new byte[] { 7 } } }));
            Check.Same(first, new[] { 1, 7, 3 });
            mirror.Apply(false, Body.From(new[] { new object[] { 5, 0, 2, new byte[] { 8 } } }));
            Check.Same(mirror.View, new[] { 8, 3 });
        }

        public static void AnAnswerMayNestAsDeeplyAsAnActorCanMakeIt()
        {
            var deepest = new Body(Cases.FromHex(Times(2048, "91") + "c0"));
            Codec<object[]> chain = null;
            chain = Codec.Tuple(() => new object[1], () => new[] { Codec.Field<object[], object[]>(Codec.OrNull(chain), it => (object[])it[0], (_, next) => new object[] { next }) });
            foreach (var read in new[] { deepest.As<object>(), chain.Decode(deepest) })
            {
                var levels = 0;
                for (var link = read; link != null; link = ((object[])link)[0]) levels++;
                Check.Same(levels, 2048);
            }
        }

        static Body Ok(object inside) => Body.From(new Dictionary<string, object> { ["Ok"] = inside });

        public static void AnAnswersDictionaryIsFoundInsideItsOk()
        {
            var scores = new Dictionary<string, int> { ["ann"] = 3 };
            Check.Same(Ok(scores).AsAnswer<Dictionary<string, int>>(), scores);
            Check.Same(Ok(scores).AsAnswer<IDictionary<string, object>>(), scores);
            Check.Same(Ok(null).AsAnswer<Dictionary<string, int>>(), null);
            Check.Same(Ok(3).AsAnswer<Dictionary<string, int>>()["Ok"], 3);
        }

        public static void BrokenBytesAreRefused()
        {
            var tooDeep = Times(100000, "91") + "00";
            var broken = new[] { "", "c1", "a2 61", "a1 ff", "dd ffffffff", "df 7fffffff", "c6 ffffffff", "00 00", tooDeep };
            foreach (var hex in broken)
                Check.Throws<FormatException>(() => new Body(Cases.FromHex(hex)).As<object>());
        }
    }
}
