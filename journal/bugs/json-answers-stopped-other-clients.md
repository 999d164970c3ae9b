# One player's JSON answers stopped the node's other clients

**Found by** the tester of access, a model; access-4.

**How it showed.** While one player had 1 MB a second echoed, another's pings waited up to 0.5 s. One such answer took 330 MB.

**The cause.** The clients' thread built two trees of each body before it wrote the JSON.

**The fix.** The JSON is written straight from the MessagePack (`wire/src/json/unpack.rs`). Only a map's keys are gathered, to be spelled and sorted. Those who want a tree get it from the same code.

**The test.** `an_answer_of_many_small_maps_takes_little_more_memory_than_its_json`, in `wire/tests/memory.rs`.

**The cost.** A value is passed over once more for each map around it.
