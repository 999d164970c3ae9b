# A second hang rewound a match, and held up drains

**Found by** the tester of what actors do to each other, a model; actors-2 and actors-5.

**How it showed.** Two players each made another handler of one match hang. A third had been shown ten goals, and after the lift the match had one, though no node had failed.
After two such hangs, no target took an actor of over 64 KB, no new build took one of any size, and an actor with a watcher halted.

**The cause.** An actor had one quarantine, so two tasks were widened to `*`. That also covered `(save)` and `(load)`. A real-time actor needs both to take up its unsaved turns
after a visit that was given up. A target loads a state to check it, and a showing loads it too.

**The fix.** `*` covers only handlers and effects. A load, a save, a drop or a view that has itself hung is kept beside that, in `Quarantine::Several`, and widens nothing.

**The tests.** `nor_does_a_second_hang_in_another_handler` and `a_large_actor_whose_handlers_are_all_in_quarantine_can_move` in `scenes/rewinds.rs`, and those in `api/work.rs`.
The simulator's game had only one handler that could hang, so it never had a `*`.

**The cost.** A `*` that an earlier release wrote may hide a view that has hung. That hangs once more, and is then recorded. `decant quarantine` can list an actor in several rows.

**Elsewhere.** A halt for too many parked inputs also dropped the unsaved turns. A real-time actor whose parking is full now saves each turn (`nor_does_a_halt_for_too_many_parked_inputs`).

**What stays.** A load that has itself hung still keeps its actor from moving, until a lift. To excuse it would halt an actor that runs well where it is.
