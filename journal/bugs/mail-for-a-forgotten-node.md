# Mail for a node that had died long ago kept a roll from beginning

**How it showed.** In an audit, `decant roll` refused to begin on a whole and settled cluster. One node had the problem "its mail for … waits, since no answer comes
from there", and named three ids. They were runs that had died two minutes earlier, before that node started.

**The cause.** When a session expires, its actor tells the session's last holder. A node doubts its link to any peer that doesn't answer mail, and
gave that doubt up only for a peer that it knew to be dead. It knows only of the deaths that it has seen.

**The fix.** A node that reaches the directory has no doubt about a peer that the directory doesn't list.

**The test.** `mail_for_a_node_that_died_long_ago_is_no_problem`, in `sim/src/scenes/cuts.rs`. It failed before, with the same words.

**What failed on the way.** Nothing.

**Without the directory.** A tester saw such a node blame the network for a peer that had restarted. It can't know of that, and sends to the old run until its actors give up the sessions there, for about a minute. No mail is lost, and the
problem now says that the peer may only have restarted (`a_node_without_the_directory_says_that_a_silent_peer_may_only_have_restarted`).

**What it costs.** Mail for a new node that the view doesn't list yet takes no detour until it does.
