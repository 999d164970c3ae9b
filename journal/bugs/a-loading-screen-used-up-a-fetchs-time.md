# A loading screen used up a fetch's time

**Found by** the tester of the libraries, a model; libraries-13.

**How it showed.** A C# game's token was denied, its fetch ended after 2 s, and it didn't poll for 12 s. Now and then its session ended.

**The cause.** The next poll read another refusal before it took the fetched token, and the fetch's 10 s had run out in the pause.

**The fix.** A poll takes finished fetches first, and a pause doesn't count against their time.

**The test** is `APauseInPollingTakesNoneOfAFetchsTime`, in the C# library's `PlayedDoor.cs`. It takes 10 s. The fix costs nothing.
