# A store that needed over 3 s was down for good

**Found by** the tester of what lies outside Decant, a model; outside-3.

**How it showed.** One of two name servers was silent, or reads or listings took 3.3 s. No sleeper woke and no recovery ended. Some 400 reads were given up just before their answers.

**The cause.** All but uploads had a fixed 3 s, and each try began from nothing.

**The fix** (`objects/src/patience.rs`). One late request of each kind runs on for up to 48 s. If it is answered, later ones get twice its time, and quick answers halve that again.

**What was turned down.** Doubling the time after each late request, as uploads do, would also do so in an outage. Players would then wait for up to 48 s after its end.

**The test.** `a_slow_store_gets_more_time_and_a_silent_one_does_not`.

**What is left.** A folder's looks for the marker, the steps of its listing, and the writes of markers and signs still have 3 s.

**What it costs.** A task for each request, and up to four more connections.
