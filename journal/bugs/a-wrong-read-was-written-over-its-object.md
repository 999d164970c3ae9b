# A wrong read was written over the only sound copy of an object

**Found by** the tester of what deletes stored data, a model; garbage-1.

**How it showed.** Reads of an old object were wrong in the same way for a few rounds of collection, as from a bad page in a cache. The bucket's own bytes were sound.
Afterwards up to 66 actors stayed "damaged", and no copy of their states was left.

**The cause.** [Blanking](../erasure-beside-stopped-actors.md) kept a damaged actor's bytes, which no checksum can vouch for, if two reads agreed. Both came from the same cache.
The simulator excused it: it allowed a write that kept the damage, and had the operator put the object back once more.

**The fix.** Nodes name the actor with each extent that they can't load, and the collector writes only if every extent that it keeps passes its checksum. The second read is gone.
The simulator's excuse is gone too. It now takes each damage for one that may be only in the reads, so a write replaces the sound copy.

**The tests.** With that, `deleted_data_leaves_a_damaged_object_once_that_is_repaired` failed with "was written twice, differently".
`only_an_object_whose_kept_bytes_are_sound_is_blanked` tries each wrong byte and each cut.

**What it costs.** Deleted data now stays in an object that has a living actor's damaged bytes, until the operator mends the object or resets that actor. Status says so.
That undoes [an earlier fix](deleted-data-stays-in-a-damaged-object.md), whose test is now expected to fail. No reader can tell damage from a lasting fault in the reads, since other nodes may
reach the same bad member of the store. Only a key for each extent would keep both promises. The collector's answers changed, within protocol 15.
