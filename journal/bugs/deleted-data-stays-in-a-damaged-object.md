# Deleted data stays in an object that has another actor's damaged bytes

*This was [mended later](../erasure-beside-stopped-actors.md).*

**This is open.** A tester of the operator's tools suspected it from the code, and a story confirmed it. Two actors sleep in one object, and one's bytes are damaged. The other
ends, and its state is still in the store after `protocol.erase_within_ms`. It goes within that time once the object is put back. Status names the halted actor meanwhile.

**Cause.** Data is erased by uploading the living actors of an object anew, and then deleting it. An actor that can't be read can't be uploaded, so it keeps the object.

**Why it is not mended.** Each way that was thought through can lose that actor for good, and none was built:

- Deleting the object destroys the actor, though the damage may have been on the way, or the object may only be unreadable for now.
- Copying the damaged bytes to a new object makes such a passing fault permanent. It also ends the repair that the runbook gives, which is to put the object back under its key.
- Writing the object again with its garbage blanked races with that repair, and could overwrite it. No node knows all the live parts of an object either.

So the choice between the one actor's state and the other's erasure is left to the operator, who has `decant actor reset`.

**Tests.** `known_issue_deleted_data_leaves_an_object_that_has_another_actors_damaged_bytes`, and `deleted_data_leaves_a_damaged_object_once_that_is_repaired`.

**It is open again** (known-37), since the later fix [wrote a wrong read over its object](a-wrong-read-was-written-over-its-object.md). A second look found no safe way for a bucket, and nothing was built.
A bucket can only replace or delete a whole object, and either destroys the stored bytes. No number of reads shows that those are as damaged as what was read, since all reads may pass one bad cache.
A copy within the store needs parts of 5 MB. A folder could have zeros written in place, which would be a second way to erase, for one sort of store. A key for each actor would mend both cases, and changes every stored format.
