# Tombstones filled the nodes

**Found by** the testers of what actors do to each other and of stress, both models; actors-6 and stress-5.

**How it showed.** One player had letters sent to 100,000 actors that don't exist, and a minute later a drain was refused for want of room. While etcd was out, ended matches filled their nodes' memory without bound.

**The cause.** A tombstone remembers each stream of letters until two minutes after its goodbye, and for as long as a salvage could go far back. It could not sleep, since only sweeps aged it.

**The fix.** While tombstones take over an eighth of a node's places, those that remember nothing but streams sleep, under `Wake::ToForget`. Their owner counts its sweeps, wakes each once enough have passed,
and has it age by those. So no clock that can jump decides, and none wakes during an outage. A new owner counts from nothing. They are still counted and listed as tombstones.

**What was given up on paper.** Without that count they would age only while awake, and a busy game would make them faster than the few in memory expire. To charge a letter's new address to its player mends only the first case.

**The tests.** `scenes/tombstones.rs`. The seeds with a small `max_idle_bytes` have them sleep too.

**The cost.** Each that sleeps costs an upload and one or two fetches, and about 200 bytes of memory. With the defaults that begins at 4,096 tombstones on a node.
