# A door stayed dark if its target died while the cloud assigned its address

**Found by** the tester of the fronts, a model; fronts-3.

**How it showed.** The source took the door back, and its hook found the address still there. Ten seconds later the cloud obeyed the dead target, and nobody announced the address again.

**The cause.** A node announced a door that it serves only once.

**The fix.** A door whose last record named a node that has died is *contested* for ten minutes. Its owner then repeats the announcement after 2 s, 8 s, 32 s and every 2 minutes, and a move hands that duty on.
No repeat begins once the door is about to leave. A hook that times out is killed with its whole process group, since a child could act after a later call.

**What was rejected.** Repeating for ever, as the front does. With 1,600 doors that is 13 calls a second to the cloud, and a slow hook would hold up ordinary drains.

**The tests.** `a_door_returns_though_the_cloud_obeys_its_dead_target_late` and the next story, and `a_hook_that_times_out_leaves_no_program_running`. The simulator's network had found every lost address by ARP.

**The cost.** In those ten minutes a door's move can wait for one call of the hook.

**What is left.** The door is dark until the next repeat, which is up to 2 minutes away, and status doesn't say so.

A tester of the fixes, a model, showed the cost at its worst, as tried-fronts-1: a repeat that hangs holds a drain until the hook's timeout of 180 s, past its deadline. That is open, and the drain does not name the hook.
If the door left meanwhile, the call could yet take the address from the target, and all of the door's players would hang.

**The second fix: look before announcing.** Both rests came of repeating blindly. The owner of a contested door now looks each second whether a connection has come, and has three neighbours knock if none has.
It announces again only after 5 s without one, and status then names the door. So a door that is in order costs no call of the hook, and a dark one is back in seconds.
A drain kills a call that has run for 10 s, and the door leaves as a contested one. That is now safe enough, since a late effect of the killed call is noticed like any other. A leaving door is no longer announced by its source.
A dark door whose hook has failed goes to another node by itself.

**Rejected.** Letting the neighbour say whether its knock was accepted: the kernel of a frozen node accepts it too. Watching all doors for ever: it would notice a new firewall as well, but every idle door of every cluster would be knocked at.

**Its tests.** `a_door_without_clients_is_back_within_seconds_however_late_the_cloud_obeys` and the next three stories, `a_hook_that_is_called_off_is_not_waited_for`, and the case `a-hung-hook-holds-a-drain`.

**Its cost.** For ten minutes an idle door gets three connections every 2 s. A drain of a door's heir can restart a slow first announcement. One more message between peers.

**What is left now.** A hook that hangs keeps a dark door until `hook_timeout_s` or a drain, since it may only be slow. Status says so.
