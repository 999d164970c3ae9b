# How the lab checks and cleans up

**The problem.** Every figure and every "no error" of the project comes from the lab, so a check that can't fail, or a
lab that disturbs its cluster, would spoil them all.

**Checking state.** The lab must know what each actor's state should be, without knowing how senders interleaved.
- A hash chain over the turns needs the order, and so a log of every turn from the nodes. That trusts what is on trial.
- XOR of each message into the state needs no order, but three runs of a message look like one.
- Chosen: each turn *adds* bytes at a place drawn from its message. The lab replays all messages in any order, and
  compares a real hash. Order is checked apart: each answer carries the count of its sender's messages that have run.

**Who is affected.** Asking `where` for 400,000 players would load the cluster inside the timed window, and stamps on
answers are too sparse for slow clients. So a node lists its shards in its status, and the lab hashes addresses
afterwards. Streams are followed by the `Welcome` and `Moved` frames that their clients get.

**Cleaning up.** Named namespaces and exit handlers leak after SIGKILL. Namespaces here have no names, children die
with the thread that started them, and a shell that waits on a pipe deletes the folder. 200 namespaces with static
neighbours, and etcd, took 8.3 s to start; switching one off took 52 ms (both on a busy machine).

**Wrong guesses.**
- A timer first had 10 s to catch up before its missing firings counted as skipped. The 10 s ran while the actor's node
  was down, and `every-key.toml` counted 1,526 timer errors for timers that were only late. Now it gets 300 answers.
- A fault first counted as on target if it landed within 250 ms of seeing its move parked. On a starved machine 5 of 54
  cases took longer, and nothing could tell whether they had missed. Now no deadline ends a parked move, and a node
  lists one as parked only while it is under way, so a hit doesn't depend on the lab's speed.
- Copying ten disks for an `old` one held up its event until the drain that it aimed at was over. Now they are copied
  on the side.
- A node that restarts itself from its watchdog's thread loses the signal that ties it to the lab, so the shell also
  kills the nodes' process group.
- The generators ran at the nodes' priority, and on an overloaded machine sent seconds late.
- `turn_us` first spun on the wall clock. A thread that waited for a core then finished its turn for free, so more threads than
  cores would have looked like a gain. Now it spins on the thread's own CPU time.

**The S3 server.** SeaweedFS 4.48 with its defaults served its first object 8.5 s after its start, and 17 s after a restart, because its
master holds an election with itself. With `-master.peers=none` that took 2.6 s and 2.3 s (single runs on a busy machine). Its parts also talk
through Unix sockets in `/tmp` that are named after their ports, which network namespaces don't keep apart. So each cluster reserves ports of its own.

**What excuses a reconnect.** `cut_directory::sockets` failed once on a starved machine, and the test was at fault. The lab
parked a frozen batch at 3.2 s, its own admin calls held the cut up until about 6 s, and two frozen clients gave up at 5.6
and 5.8 s. Starting the fault's excuse at the park would have forgiven any break at that node. So the hold has an excuse of
its own: only silence, only at the parked door, only until the unpark. The same case was also too lenient: a cut from the
directory excused breaks like any other cut, though such a node should lose no connection. Now it excuses none.
A reviewer who wrote none of it checked the failure's log and accepted the change, noting that the excuse is a little wider than the
flaw: it covers the door's other sockets too, and a silence that began before the park.
