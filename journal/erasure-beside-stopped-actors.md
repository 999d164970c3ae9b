# Erasure beside a stopped actor

**Superseded in part:** a damaged object is [no longer blanked](bugs/a-wrong-read-was-written-over-its-object.md).

**The problem.** Data is erased by saving the living anew, and deleting the old object. [An actor whose bytes are damaged](bugs/deleted-data-stays-in-a-damaged-object.md) can't be saved anew,
and kept its deleted neighbours in the store. [A halted actor](bugs/a-next-life-kept-deleted-data.md) got no snapshot, and kept its own earlier life.

**A damaged object is blanked.** Once its garbage is due, and only actors that can't be loaded point into it, the collector writes it again under its own key, with zeros in place of all else.
That also covers the sound objects of an actor whose other object is missing or unreadable.

- The collector must know that no log needs other bytes of it. So a node now retires an object whenever it drops *any* extent, and not only the last. The pins and trims that make a deletion safe then make this safe.
- A fault on the way must not become permanent. The owner has failed on these bytes at every sweep for several rounds, and the collector must read the same bytes twice, at the listed length.
- A write can cross an operator's repair. Status then still names the object, and the operator copies it back again.

Moving the damaged bytes to a new object was turned down. Nothing would then refer to the old key, and the collector would delete the object that an operator puts back.

**A halted actor gets a snapshot** that needs none of the game's code.

**What stays: an object that the store refuses to give.** Nobody can keep a part of what can't be read, and to delete it all would destroy living actors for what may be a wrong permission. Only a key for each extent
would help, since erasing could then forget the key. That was not built. It would add 16 bytes to each sleeper's 30, and a pass of a cipher and a copy to each upload, and nobody could check an erasure by searching the store.

**Tests.** `deleted_data_leaves_an_object_that_has_another_actors_damaged_bytes` mends the one wrong bit in the blanked object, and the actor must come back whole.
It and `an_ended_life_is_erased_though_the_next_one_waits_for_a_build` fail at b810d9e1. Half of the simulator's plans with damaged objects now erase as soon as the settings allow.
