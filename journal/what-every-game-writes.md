# What every game writes

**The problem.** A trial game kept its sessions in its state, and a restore brought a dead one back. Its party asked each member for a rating, and mixed the answers of two rounds.
Its studio trusted only its own public key, so `decant token`, `actor call` and `doctor` couldn't sign.

## Listing sessions

`cx.sessions()` reads the runtime's own table, so nothing new is stored. The trap is [a group of turns](groups.md): the table learns of joins and leaves only when the group is saved.

| option | verdict |
| --- | --- |
| Ending a group at each join or leave | No. A hub's joins would each pay for a patch again. |
| Copying the list into each turn | No. Every turn would pay for it. |
| A handle that replays the group's calls over the table, when a handler asks | Built. A turn that doesn't ask pays for filling in three pointers. |

The list shows what the hooks have said, and not what the runtime knows. So an early client is listed only from its `on_join` on. The simulator checks that in each turn of an actor with up to 32 sessions.

## Asking several actors

| option | verdict |
| --- | --- |
| A handler that gets all answers at once | It needs a hidden part in each state, and so a new format for patches, exports and shapes. |
| One ask after the other, with the answers in `then` | It needs no state, but takes a round trip for each actor. |
| A built-in actor that fans out | Receivers would see another sender, and the asks could be overtaken by their actor's later letters. |
| A value in the game's own state | Built, as `Gathering`. It is made of ordinary asks, so limits, blame and moves need nothing new. |

`Failure` isn't data, so the game says what a failure counts as. Asking nobody panics, since no last answer would come.

## Costs

These are from three nodes on three cores of a busy machine, in the tests' optimized build. Each asked actor was on any node, and answered at once.

| | 10 | 1,000 | 10,000 |
| --- | --- | --- | --- |
| one call of `cx.sessions()` with so many sessions | 0.9 µs | 55 µs | 0.6 ms |
| one call of `ask_all` for so many actors | 30 µs | 1.3 ms | 9 ms |
| from the client's message to the answer that has them all | 7 ms | 44 ms | 230 ms |

Asking 100,000 took 6.8 s. A gathering of 10,000 came back whole and in order through a crash of its node.

## Signing

`--signing-key` takes the login service's private key. Letting the admin token open a client's session would have needed no key, but the cluster would then no longer trust *only* the studio's key.
A studio whose key never leaves its vault still gives `--token`.
