# An upload that was damaged on its way was taken as saved

**How it showed.** A proxy flipped a bit in twelve uploads. SeaweedFS answered 200 to each, the logs were trimmed, and four sleeping actors halted for
good. If the upload was a backup's index, `decant backup` exited with 0, and the backup couldn't be restored.

**The cause.** The only check was the hash in the request's signature, and not every server compares that with the body.

**The fix.** Every upload to a bucket has the header `x-amz-checksum-sha256`. The server refuses a body that doesn't fit it, and the node tries again as
after any other error. That holds for backups and for a restore's copies too. `snapshots.checksums = false` turns it off, for a server that refuses the
header.

**The test** is `an_upload_that_is_damaged_on_its_way_is_not_taken_as_stored` in `testing/e2e/tests/objects/bucket.rs`. It flips a bit in a proxy
before SeaweedFS. No other server was tried.

**What it costs.** Nothing was measured. The library already computed that hash for the signature.

**What is left.** A server that ignores both headers still takes a damaged body. The guarantees name that among their assumptions.

**Second reading.** Read only. Every upload goes through the one client that sets the checksum. I found no fault, and tried no other server either.
