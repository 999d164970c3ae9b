# A load, a `migrate` or a drop that aborts ended node after node

**Found by** a model that read the project's known issues; known-25.

**How it showed.** Each actor with such a state cost a restart, without end. A new `migrate` that aborts does so for every actor of its kind.

**The cause.** These tasks were never closed, since no actor of the kind could wake any more.

**The fix.** A load that migrates is now blamed as `(migrate)`, and closes after three aborts as a handler does. That stops only the actors which need it, and none on the old build.
Loads and drops first make their kind wary, as before. If that doesn't end the aborts, twice as many close them too. A state is then leaked in place of its drop.
An actor that needs a closed task halts, and goes on by itself within a sweep of the lift. A move's target takes such an actor if no node may load, so that the fix can be rolled out.

**The tests.** `aborts_on_states_that_are_bad_already_come_to_an_end` was the known issue. The story is `once_loads_or_migrations_keep_ending_nodes_a_sleeper_waits_and_goes_on_after_the_lift`.

**The cost.** After six such crashes in ten minutes, sound actors of that kind can't wake either until an operator acts. That is less than the loss of all nodes in turn. Closed drops let memory grow.

**What is left.** Saves can't be closed, since no turn could end. Leaks, small kills and the game's own threads leave nobody to blame, unless the game runs in another process.
