# A client that had gone stayed present for up to a minute

**How it showed.** A tester of the libraries closed a socket between `join` and `joined`, and the actor heard of that after 62 s, where 4 to 5 are promised. A socket that closed just after its actor's node was killed took 15 s,
and one that closed during a cut between the two nodes 60 s. A plain client kept its seat for two minutes more.

**The cause.** The gateway told the actors once, and forgot the connection. So the news was lost with any mail: in a cut, a crash or a move. And mail for a session names its binding, which a join has yet to learn, so that actor was told nothing.

**The fix.** The gateway keeps a *farewell* for each channel of an ended connection (`gateway/farewells.rs`), and sends it again like other mail until the actor has committed it, or knows a newer connection. That of a join waits for any news with
the binding. The list of connections that may have handed over is now part of this.

**What was not done.** To answer every stray `Attached` with an absence would report the clients whose sockets are on their way to another node. To confirm only a repeated farewell would have spared the turn an output, but every repeat casts doubt on a link.

**The tests.** The stories `an_actor_soon_hears_of_a_client_that_has_gone_before_its_join_was_answered` and `…_while_the_actor_was_down` fail without the fix.

**What a second tester found.** After a cut of 1.4 s, TCP delivered an old join or attach behind the farewell, which had gone by a detour. The actor took the client for back, for a minute. A farewell now has a higher epoch
than its connection, and the session keeps that, so such mail is outdated. `an_attach_that_its_connections_farewell_has_overtaken_brings_no_client_back` fails without that. So a client that resumes under the same `epoch`, against the protocol, is now always told `superseded`.

**What stays.** If a join runs and its answer is lost too, the actor notices by its sweeps.

**The cost.** One more kind of news, and one more message between nodes for each absence, for which a real-time actor is saved at once. Each receipt is looked up among the farewells, of which there are none as a rule.
