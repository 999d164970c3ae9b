# An actor's next life kept its deleted data

*This was [mended later](../erasure-beside-stopped-actors.md).*

**How it showed.** A tester of the operator's tools deleted a replayed actor, started it anew, and killed the last nodes of its build within seconds. The new life waited for that build, and the old one's state was still in the store
at three times `erase_within_ms`.

**The cause.** Only a snapshot erases an ended life from an image, and an actor that is halted or waits gets none.

**It is not mended.** Cutting the image at its last ending turn needs none of the game's code, but the host can only replace all of an image's entries by a snapshot, or those that a twin has covered. Saving each turn of the new life, until the old one
is erased, would spare it the wait for a build, and not any other halt.

**The test** is `known_issue_a_deleted_actors_data_is_erased_though_its_next_life_waits_for_a_build`.
