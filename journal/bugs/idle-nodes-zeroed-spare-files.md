# Idle nodes each zeroed 8 MB just after their start

**Found by** the reader of the known issues, a model; known-29. Whether a thousand nodes now start on one machine **wasn't tried**.

**How it showed.** `fleet-1000` failed before its traffic, with slow syncs and an etcd without a leader.

**The trace.** 30 idle nodes each wrote about 30 KB a second. Within their first 22 s each also wrote 8 MB, in bursts of up to 2.5 MB a second. For a thousand that is 8 GB, on the disk that etcd uses.

**The cause.** A spare file was zeroed once 256 KB were written, however long that had taken.

**The fix.** Only a disk that would fill its file within a minute gets one.

**The test.** `an_idle_disk_zeroes_no_spare_file`.

**What stays.** A thousand idle nodes still sync some 7,500 times a second, and come near the machine's [limit on threads](../large-fleets.md).

**The cost.** A nearly idle node writes its first two files into holes, where a sync takes about twice as long.
