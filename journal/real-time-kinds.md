# Real-time kinds

*Since [patches](patches.md), a turn is undone from a clone, and these kinds need not be deterministic.*

**The problem.** A position that is replaced 20 times a second was written to three disks, and its answer waited for two of them. A fast match would rather
lose a moment in a crash. But it must not cost the rest of the game its promises: acknowledged still means exactly once, a drain still loses nothing, and
loot that a match gives to a wallet is given once.

## The design

A kind sets `REAL_TIME`, and `actor/real_time.rs` has the steps. Only what a client is *shown* can be taken back.

| question | answer | why |
| --- | --- | --- |
| What leaves early? | Answers, failures and pushes, without their acknowledgements. | A client can be told to forget them. An actor or an effect can't. |
| When is it saved? | After 250 ms or 64 KB, and at once for any other output, or for a client that is out of credit. | One rule covers letters both ways, effects, joins, closes and refusals, so no new sort of output is early by mistake. |
| What does a save log? | One change of the state, and the whole runtime state. If that is larger than the turns, it logs those, as a saved actor would. | The runtime state has the counters and timers, and only the deliveries that no client has confirmed. Either way, no other node replays a turn. |
| How does a new owner know that turns may be lost? | The log says that the actor *runs ahead*, and that is committed before anything leaves early. | A move, a stop, a sleep or an idle spell logs that it has caught up, and then nothing is rewound. |
| How does a client know? | `rewound` is a delivery, numbered at a multiple of 2^32. | It is kept and resent like any other, and comes before all later ones. What a frozen node still sends has a lower number, and is dropped as a repeat. So no frame needed an epoch. |
| What undoes a panic? | The unsaved turns are replayed in memory. | Otherwise one bad message would rewind everybody. If the replay differs, the node warns and rewinds. The actor is then saved after each turn for 2 s, so that the same message only fails, and from then on [before each letter or result](bugs/a-slow-result-rewound-for-ever.md). |

## What it gains

These are runs of `shooter.toml` at a sixth of its size, with 4 nodes and two drains of one node, on a VM of 8 cores whose host was busy. Each figure is the median of three
runs in turn. *Alone* is the matches without the menus and their probes, in two short runs each.

| | real-time | replayed | ratio | alone |
| --- | --- | --- | --- | --- |
| CPU for a message, µs | 256 | 260 | 0.98 | 0.89 |
| written to disks, MB | 1,244 | 1,375 | 0.90 | 0.28 |
| sent between nodes, MB | 414 | 528 | 0.78 | 0.71 |
| quiet median, ms | 2.2 | 4.9 | 0.46 | 0.41 |
| main number, ms | 38 | 38 | 1.0 | |

- **The delay halves, but not the CPU.** The two profiles are nearly the same: a third goes to clients' sockets and TLS, and the store's writer has 6%. About half a core for each node is spent at any rate.
- **The disks gain little beside durable actors.** Those keep each node committing in nearly every interval, and a sync writes whole blocks. In a node's first minute, half of what it writes is the zeros of new files.
- **Much of the delay that is left is the wait until clients are read.** With `protocol.read_lead_us = 0` the median fell from 1.7 to 1.1 ms, for 8% more CPU. Leaving out the loop's rest before a commit gained nothing.

## Bugs

The protocol was written first, and the simulator then learnt the kind. Each bug has a mutant that puts it back, which a story in `scenes/rewinds.rs` or the seeds catch.

- **An acknowledgement overtook the rewind.** A gateway took it from any receipt, even one whose delivery it had to drop. So a client got a lost turn's answer, then the
  acknowledgement of the turn that ran in its place, and took that answer for final. 40 of the first 224 seeds with a real-time actor failed, nearly all by this.
  It had two more paths: the actor put its newest acknowledgement on old deliveries that it resent, and on its reply to an outdated attach, which showed in two seeds of 22,000 and has a unit test instead. Now none is passed on from beyond a rewind that the client lacks.
  That is why a rewind's number is a multiple of 2^32, and not just 2^32 higher: two numbers then show whether one lies between them.
- **A client that was closed as too slow never heard of the rewind**, which was dropped with its other deliveries. The close then acknowledged asks whose answers had been
  taken back. It showed in one seed of 6,000. A crash brings it about, because all that is unacknowledged runs again at once. Now the rewind stays, and the close comes behind it.
- **A client that was short of credit could send four messages a second.** Credit comes back with acknowledgements, and those waited for the next save. A seed with credit for
  one message never finished. Now a message says whether it filled its window, and the actor is then saved at once. So an overloaded match costs what a saved one does.
- **A plain client was closed too early**, as soon as its gateway heard of the rewind. It could lack the answers that the save had for it. Found by reading.
- **An operator was shown the state of the last save**, and so was a game's test. Found by the test kit.

The new seeds also found [a drain that began after it was cancelled](bugs.md), which has nothing to do with this kind. Nor has a failure of seed 39059, where [the judge was wrong](credit.md#one-bound-for-all-of-a-nodes-actors).

## Wrong guesses

- **That saving the state less often was the gain.** At first a save logged every turn with its outputs. In the lab, a shooter then wrote 1,633 MB where a replayed one wrote 1,660:
  the bytes were the answers and broadcasts, which clients had long confirmed. With the runtime state in their place, one player in the simulator logs an eighth of what it does at a saved actor.
- **That ordering the deliveries was enough.** The design put the rewind before every later push, and forgot that an acknowledgement and a close say something too.
- **That a move can never rewind.** A move gives up a turn that has run for a second, and the state in memory goes with it. The turns since the save are then replayed, as
  after a panic. So a kind that isn't deterministic can be rewound by a move, with a warning. The alternative is to let one slow turn hold up a drain.
- **That an actor runs ahead only after a turn that succeeded.** The judge excused a rewind only for a node on which it had recorded a turn, and it records no turn that
  fails. Three seeds of 1,500 failed for that. Noting each call of a handler still missed one in quarantine, so it now notes each node that visits the actor as its owner.
- **That a client that leaves has every answer.** Its library waits for the first answer to each ask, and may have left before a rewind brings the second. The libraries
  drop a second answer anyway, so the promise now says this, and the judge demands one answer for each ask.
- **That an acknowledgement never waits for a slow reader.** Behind a rewind it must. One seed with seven rewinds and almost no credit for deliveries waited 7.6 s, where a
  run without faults allows 3. The judge now counts that wait from the channel's last rewind, and allows no pause of 3 s between the deliveries before it.
- **That a story which passes tests its rule.** The mutant that confirms a letter before the save survived at first. Each story ends with a loss of power, after which the wallet
  had forgotten the confirmation, and sent the letter again.

## How we know

A third of the simulator's seeds have real-time actors, some deterministic and some not, and `sweep --real-time` runs only those. For the judge, a client has *seen* such
an actor's turn only once it is acknowledged. A turn with a letter or an effect is seen as ever, so all the older checks hold for the history that lasts. `check/rewinds.rs` adds these:

- Each rewind has an excuse of its own: the node that ran the actor died or was given up, or warned of an actor that isn't deterministic.
- A rewind names exactly the messages that lasted, and those include all that were acknowledged.
- A client gets all deliveries of the turns that lasted. Any other is followed by a rewind, before the next that lasts and before a close.

No seed answers an ask in a later turn. Only a story has such an answer taken back.

`model/src/rewinds.rs` has a match between a client and a wallet, with two deaths, or a death and a move. An owner that is given up goes on for ever. In every state
the wallet has no loot that was taken back, and an acknowledged answer is final. Dropping any of eight rules gives a counterexample.

The [audit](../testing/audit/README.md) plays twelve matches through all its episodes, on a VM of 8 cores. It found no fault of this kind.

| seed | what | acknowledged | rewinds told | verdict |
| --- | --- | --- | --- | --- |
| 3521154192 | six episodes, while a save still logged its turns | 138,805 | 56 | passed |
| 2085976452 | 49 episodes, likewise | 1,674,673 | 731 | **failed**: the checker missed the cause of two rewinds that a client had read late. Mended, it passes the same record. |
| 3254376367 | standard | 2,981,912 | 641 | **failed** in episode 67 of 76: the VM's disk was full, and the S3 server took no more objects. |
| 2542221242 | that episode, bursts, parked inputs and a backup | 273,207 | 33 | passed |
| 813399503 | all 32 that aim at a match | 810,792 | 458 | passed |
| 686393176 | 15, without doors and with slow matches | 455,405 | 222 | passed |

With the mutant `ahead-gives-unsaved` or `rewind-untold` in real nodes, three episodes were enough to fail it.
