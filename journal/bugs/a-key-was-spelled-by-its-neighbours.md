# A player's choice of a key spoiled every JSON mirror

**Found by** the tester of the clients, a model; clients-3.

**How it showed.** A player called `$some` got a second row. One called `null` had its votes shown as those of `None`.

**The cause.** The door escaped a key only if it was its map's only one, or collided with another. A patch's map has only the changed keys, so it was spelled otherwise than the whole view.

**The fix.** Each key is spelled by itself. `None` is `$none`, and a text that looks like a tag always gets one more `$`. No key that begins with `$` goes into a table, where keys are values.

| option | why not |
| --- | --- |
| Keep `null` for `None`, and escape the text | The door has no types, so that player would be renamed in every map of texts. |
| Send the map whole while it has such a key | One player could make every patch as large as the map. |

**The test** is that of [bytes in a patch](a-json-mirror-took-bytes-for-steps.md), whose maps now have such names.

**What it costs.** A JSON client that reads a map with an `Option` as its key must look for `$none`.
