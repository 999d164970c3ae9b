# The shape of the library

The protocol sees an actor as bytes in and bytes out. The library puts types on that, under three constraints that other
actor libraries don't have: a queue must travel, a turn must replay, and the sender may be a stranger's browser.
Only the chosen designs were built; the others were turned down on paper.

*Superseded: only a kind that [chooses replay](saved-or-replayed.md) has to replay its turns.*

**Handlers.** One enum for each actor, with one `match`, needs no registration, but gives every message the same reply
type, and lets a client send any variant. Plain methods listed in a table, as in a web router, are shortest, but a send
to an actor without that handler would compile. We took a `Handle<M>` for each message, and a list in `register`. The
list is a second place to name a message, and it is also where the game says who may send it, so nothing is open to
clients by default. Forgetting it fails the turn that sets the timer, starts the effect or asks, and names the fix.

**Asks between actors.** A future can't be moved to another node, so the answer is a later turn, and what the asker
wants to remember travels as a serializable `Then`.

**Refusing a client.** The first sketch had `on_join` return a `Result`. But a failed turn must leave the state alone,
and a `&mut self` can't promise that. So `admit` decides with `&self`, and `on_join` can't fail.

**Versions.** Stamping every state with the game's version is simpler, but then no actor of an upgraded node could be
recovered on an older one, even of a kind that didn't change. So each kind has its own, which is the game's version when
its shape last changed. `Game::actor` refuses one above the game's, which catches forgetting to raise the latter.

**The test kit.** Saving and loading between turns hides a `#[serde(skip)]` field unless the test happens to assert on
it. So for a replayed kind the kit keeps one instance that is never reloaded, runs each turn on a freshly loaded copy too,
and compares outputs and saved bytes. It also flags a `HashMap` whose order does no harm; we accept that. A
[saved kind](saved-or-replayed.md#the-test-kit) may do anything in a handler, so two runs of it can't be compared.

**Cost.** Finding the handler, decoding a message with a 64-byte payload and encoding a three-field reply took 252 to
258 ns (release build, three runs of 2 million, on a busy machine). That is 0.4% of the 60 µs that a message may cost,
so named fields stay, and so does the linear search by name.
