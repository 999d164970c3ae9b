# Calls, jobs and exports

A trial game needed a second service for its webhook, a hand-made list of all players for its daily reset, and 110 s and 5.5 GB of reads to export 200,000 players.
Each of these must be exactly once through drains and kills. The aim was to get that from what exists, with no new protocol.

## Calls by HTTP

| where the idempotency keys live | verdict |
| --- | --- |
| In the called actor's runtime state | Not built. That state is written whole at each snapshot, so a shop with 100 calls a second would carry 8.6 million receipts in it. |
| One actor for each key | Not built. A day's keys would count against `max_actors`. |
| In a session that is named after the key | Not built. A session lasts two minutes, and runs `on_join`. |
| In a `Map` of a *desk*, an ordinary actor for each subject | Chosen. A letter is exactly once already, a receipt costs a patch, and an idle desk sleeps. |

The price is four commits for a call: the join, the desk's turn, the actor's turn and the receipt. The letter keeps the message's own name, so that metrics, bars and
quarantines go by the real handler. The desk decodes the body first, since a letter that its receiver can't read would be parked for an hour.

A connection serves one call. A proxy reuses a connection for different callers, and a login belongs to a connection. Keeping it open would need a login for each request.

A token for `d*` would have covered `decant.desk/…`, and through its own desk every actor. So only a pattern that begins with `decant.` covers those.

## Jobs

A job is 64 ordinary actors, each with one range of ids, and one that keeps the schedule. A part lists its range by an effect, which may run twice and changes nothing, and asks
each actor once. One actor for the whole run was rejected: it keeps the counters of each stream for two minutes, so at 10,000 actors a second it would have over a million.

A part stops waiting for its window's answers every 10 s. Otherwise 16 halted actors would stop a sixty-fourth of every later reset.

There is no hook at a cluster's start, so a schedule is an order that may be repeated, and not a line in `main`.

## Exports and imports

An export from a cluster takes a backup's cut and batches, and hands the command pages of lines in place of objects. Each page says which ids are left, so a later cut can
go on from there without a list of the actors so far.

The JSON that clients get could not be read back: it turns keys into texts and bytes into lists. Three more tags make it exact without a shape.

The first version assumed that a sleeper's image is a bare snapshot. The backups of formats 8 and 9 showed at once that it may have turns after that. An export now applies entries as a
restore does, which needs no game.

An import through a desk would have been limited to a client's message of 1 MiB, and open to any backend. It is a remedy, like a reset. Loading a state as usual would have carried a mistyped
field along, as a rollback must, so an import reads strictly.

## Ticks and tells

A skipping timer could have been a one-shot that the library sets again. But one firing that panicked would then have stopped the match's clock. So it is a variant of the stored timer, and the cause of format 10.

No warning can tell `let _ = cx.tell(…)` from `if cx.tell(…).is_err()`, since neither looks at the error. So `tell` returns nothing, and fails its turn.
