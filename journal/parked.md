# Parked inputs, and a sleeper's timers

## The problem

Random faults lost nothing, and ordinary operations did. A release that added a letter lost 26 of 50 gifts halfway through its roll. One that
added a field to a timer's message closed none of 200 auctions. A quarantine swallowed the results of six paid purchases. Status showed no
problem in any of them.

All three were one line. A turn that failed consumed its input and answered the client, and a timer, a result or a letter has no client. The
simulator didn't see it, because only clients' messages ever failed there.

## The rule

An input leaves an actor only by running, by going back to its sender, or by an operator's word. Until then it is parked in the actor's runtime
state. That state is already logged, moved, stored and backed up, so parking needed no new path for any of those.

| question | options | choice |
| --- | --- | --- |
| Where does a letter wait? | At its sender, unacknowledged, as it does for a halted actor. Or at its receiver. | At the receiver. At the sender it would be resent for the length of a roll, and it couldn't go back without a second protocol, since the sender can't know that it didn't run. |
| When is an input tried again? | When the game's version number changes. Or whenever the actor is loaded. | Whenever it is loaded. A number has to be raised by a person, which is the fault that we were mending. A try that fails costs one turn. |
| How is a sleeper counted and retried? | An actor with parked inputs never sleeps. Or its row in the catalog has the count. | The count. One bad release could otherwise keep every player in memory. A shard's arrival wakes just those rows. |
| What does a sender get back? | One handler with a name and bytes. Or a handler for each type. | One for each type, so that a refund is three lines. With no handler the letter is parked at the sender: a default that does nothing would be the old fault again. |
| What holds up what? | Everything waits behind a parked input. Or only letters of the same sender. | Only those, since only they were promised an order. A letter that has come back holds up nothing, or two actors could block each other for good. |

The choice between these outcomes depends only on the input and the failure, which are both in the log. So a replay parks what the first run
parked, whatever its settings are.

## A sleeper's timers

Three faults had one shape: a sleeper's alarm was kept apart from the row that it came from.

- An alarm that rang behind the fence of a move was dropped, and the move was then undone: 22 of 8,000 timers never fired. Now the alarm is set
  with the row, and stays until the actor is in memory in a shard that runs.
- An actor's clock runs on slowly after a wall clock that was ahead, but a sleeper's stood still. The row now has that clock.
- A restore told awake actors to skip the firings that they had missed, and not sleepers.

A fourth loss was unrelated: a full queue dropped effects' results as it drops all mail, though nobody resends a result.

## What the simulator found

It now fails turns on every sort of input, rolls releases that add and change messages, has timers that are long enough to sleep with, and
demands that each input ran, went back or is parked. Its first sweep found a loss that nobody had reported: `accept-replay` skipped a logged
turn that the new build couldn't read, and went on from the wrong state. Such an actor now goes on waiting for its version.

Each rule has a mutant in `testing/sim/mutants`, from `consume-what-fails` to `accept-a-replay-without-its-turn`.
