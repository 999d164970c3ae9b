# Flow control

## The problem

A node slowed a client by not reading its socket, which also carried its confirmations. Actors sent without credit. So an actor could not tell a slow client from
a slow node, asked the gateway, and weighed the answer with excuses, graces, patience and holds. That caused 46 of the journal's bugs, and still lost data:

- Four silent seconds closed 12 of 12 players in a room with 5,000 broadcasts a second. A broadcast was stored once, but charged in full to each session and subject.
- Of ten asks for 1 MB each, one or two answers were lost.

## What was chosen

| direction | who grants | how much | what finds none |
| --- | --- | --- | --- |
| client to gateway | the `welcome` | a window of 32 KiB for the connection, half for one channel, which `ack` slides | the channel sends `want` |
| the same, beyond that | `credit`, from the pool of input | exactly the messages that were wanted | waits in the library |
| actor to client | the `hello`, restated by each attach | a window of up to 1 MiB for each channel, which `received` slides | stays with the actor |
| answers | the same window | a quarter of it | the next ask waits |

- **A library that keeps within its grants is always read.** One that doesn't is treated as a plain client, and gets TCP's back-pressure. So the two ends needn't count exactly alike.
- **`too_slow` has one cause.** An actor retains `retention_bytes`, and no more than it leaves free of an eighth of its node's memory. Beyond that it closes whoever is furthest behind.
  It never asks why, and never waits for a channel. It still waits for a full link.
- **Each direction is one enum:** `Upload` and `Download` at the gateway, and `Sending` at the actor.
- **Large messages go up in pieces,** which the gateway gathers. They are within its credit, and so move with the socket as the rest of the connection does.
- **A renewal has a place among each channel's messages.** The channel keeps the older claims until the earlier messages have run, and holds the later ones back. `queued` names
  those that are still in the library. If another holder changes the claims, the actor drops that session's queued messages, which come again.
  A renewal no longer overtakes frames that wait for room: only a library that had to resume with an expired token needed that, and none waits there now.
- **The repeat of an admitted join skips the mailbox,** as an attach does.

## Options that lost

These were reasoned about, and not built.

- **Cumulative limits in both directions, as in QUIC.** They need a frame for each half of a window, which is every 28 small messages. Both directions have acknowledgements already, and those slide a window for nothing.
- **Reserving every channel's window at its gateway.** QUIC bounds a connection's streams together, but here each has another sender. With only 16 KiB a channel, a thousand accounts with 64 channels would
  be owed 1 GB. And a room whose members ran out of credit would send each of them its own copy of a broadcast. So a gateway reserves room only to catch up. Otherwise it may drop a delivery, which the actor retains anyway.
- **Credit that isn't asked for.** A grant can't be taken back, so idle connections would come to hold the whole pool.
- **Ending a connection that exceeds its grants.** Plain clients need back-pressure in any case, so this would have been a second mechanism.
- **Holding a `renew` in the library** until all earlier messages are sent. One stuck actor would then block all channels, and a join that waits for the token would wait for ever.
- **A ledger of what each subject has retained.** Two accounts get round it, since a broadcast belongs to nobody.

## What it changed

These are single runs of a test build, on a machine that was overloaded by other work. They show outcomes, and no speed.

| case | at b810d9e1 | now |
| --- | --- | --- |
| 4 s of silence at 5,000 broadcasts a second | all closed | none closed, and nothing lacks |
| 30 s of the same | | none closed, and all caught up |
| ten asks for 1 MB each | one or two lost | all answered |
| `slow-owner.toml`: dials | 19,460 | 3,646 |
| `slow-owner.toml`: the largest node | 600 MB | 754 MB |
| `starved.toml`: the largest node | 447 MB | 772 MB |

`starved.toml` missed its drain's deadline in both. The higher memory wasn't traced. The likely cause is that a window is never taken back, where the old ones narrowed to one message.

## Wrong guesses

- At first any channel that had nothing unacknowledged could use the whole pool of input. Ten accounts then kept it among their 160 connections. Now half is for players who have none.
- At first the asks of a player who was away all ran, since its leave might be behind them. A tunnel could so make hundreds of answers at once. Now they wait at the gateway.
- Asks first waited in the mailbox. Some 40 sessions that confirmed nothing then held their node's pool of mail for ever. So the actor drops them, and calls the gateway back.
- Answers first counted against the node's room at once. Twelve readers who each asked one actor of a small node for 1 MB lost one. Now asks wait for that room too.
- A restored actor has deliveries that were confirmed long ago. Counting those closed a client that was away through a move, so they are exempt until it attaches.

## What is left

- A gateway still holds each delivery whole, so many slow downloads can hold up other large ones. Pieces from the actor would end that for the libraries only.
- An owner grants gateways and writers no credit. It drops the mail that its pool has no room for, and calls the sender back. That bound doesn't grow with the number of nodes.
- Accounts that confirm nothing shrink what the other actors of their node retain. *[A quota for each player](quota.md) has ended that.*
