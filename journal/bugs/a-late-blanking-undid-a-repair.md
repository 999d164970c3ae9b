# A blanking's late upload undid an operator's repair

**Found by** the tester of what deletes stored data, a model; garbage-2.

**How it showed.** An object was really damaged, and its blanking's upload was given up. The operator put the sound object back, and the actor went on. Then the store applied the upload.
After a restart the actor was damaged again.

**The cause.** The upload had the damaged bytes, and nothing stops a request that was given up.

**The fix, the test and the cost** are those of [the wrong read](a-wrong-read-was-written-over-its-object.md): no upload has bytes that fail their checksum, so a late one harms nobody.
The simulator refuses any such write, whenever it lands. The report also proposed to upload a repaired actor anew, which is no longer needed.
