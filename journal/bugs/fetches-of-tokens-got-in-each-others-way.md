# Fetches of tokens hung, came late or came too slowly

**Found by** the tester of a connection's life, a model; resumes-7, resumes-10 and resumes-11.

**How it showed.** In C#, one fetch that never returned ended all renewals. In all libraries, a fetch that came back late replaced a newer token of the game's, and closed its match. And a fetch of 7 s ended a session whose token had expired
in a tunnel, though it was promised 10 s.

**The causes.** C# began no fetch while one was open. No library knew which token a fetch was to replace. Only a denied `hello` gave a fetch its time, and not a trial that failed behind the `welcome`.

**The fix.** Each reminder begins a fetch, which knows the number of the newest token. Its result is dropped if that number has risen. A connection that was told of its token's expiry, and is then denied, is treated as a denied `hello`.
Since a `welcome` may be one on trial, only a renewal, a join or a resume now earns the next 10 s.

**The tests.** `a_late_fetch_replaces_no_newer_token` in `e2e/tests/clients/lives.rs`, its twins in the other libraries' own tests, and "a trial that fails leaves the application its 10 s" in `renewing.script`.

**The cost.** A banned client whose token has expired hears of its ban one fetch later.
