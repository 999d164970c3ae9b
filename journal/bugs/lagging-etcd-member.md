# A node stayed with a member of etcd that lagged

**How it showed.** One follower of etcd fell 10 s behind. The nodes that watched it saw the directory 10 s late. A recovery that one of them
coordinated took 21.7 s in place of 1.7, and status said "problems none".

**Cause.** A watch was given up only if it said nothing for 500 ms while the store was known to be ahead. Each delivery started that time anew,
however old it was.

**Fix.** The watch keeps the count that it awaits, and is given up if that count doesn't come in time. The next watch uses another member. If it
is the node that is slow, or all members lag, that would open two watches a second, so each one that is given up gives the next half a second
more, up to 5 s. A change that comes in time ends that.

**Test.** `a_watch_that_falls_ever_further_behind_is_given_up_though_it_is_never_silent`, in `directory/src/driver/tests.rs`.

**Cost.** None.

**Second reading.** Read only. Nothing was found.
