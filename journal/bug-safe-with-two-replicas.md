# A drain said "safe" while a log had two replicas

**How it showed.** It was found by reading, and then shown in the simulator. A node can't reach the directory, and one of its replicas
drains. That replica proposes a successor, which the writer can't reach either. The drain ended as safe, and the log went on with two
replicas until a cut healed.

**The cause.** The writer took any successor that it had ever had a link to, and dropped the old segment after its next checkpoint. From
then on no node ran its writes to the directory, so it couldn't replace the silent replica.

**The fix.** Without the directory, a writer drops the old segment only once every new replica has stored a batch. So the draining node
stays, and goes on making offers. After 3 s the writer counts the silent replica as slow, answers an offer of it with `Avoid`, and takes the
next. If no node is left, the drain waits and names the writer.

**The test.** The story `a_writer_without_the_directory_has_three_replicas_once_a_drain_is_safe`. The mutant is `bug-safe-with-two-replicas`.

**What it costs.** Such a drain takes some seconds longer, or waits for a cut to heal. The peer protocol has one more message.

**Second reading.** A writer that has the directory had the same bug: it replaces a silent replica after 3 s, and the drain was safe before that.
The story `so_has_a_writer_with_the_directory` showed it. Such a writer now keeps a draining node's segment until it has reached every new
replica, for 12 s at most, so that its log is still trimmed if no replica can be found.
