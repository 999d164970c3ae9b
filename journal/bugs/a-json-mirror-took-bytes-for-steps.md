# A JSON mirror took new bytes for a list of steps

**Found by** the tester of the clients, a model; clients-1.

**How it showed.** When a `u128` changed or a `Blob` was put into a map, the protocol's `apply` threw in the middle of the patch. An empty blob's row was silently missing.

**The cause.** A new value is wrapped in the step 0 if it is an array. The writer asked that of its MessagePack, and the door then made arrays of bytes and extensions too.

**The fix.** Those are wrapped as well. Also, a view is never sent as `{"$bytes": …}`, which happened if only JSON's own forms made it deeper than 64 levels.

**The test.** `a_json_mirror_is_always_what_a_new_watcher_would_get` runs the page's `apply` on the 600 generated frames that the three libraries get. It threw before the fix.

**What it costs.** Three bytes for each such value. The libraries have always read the step 0 on any value.
