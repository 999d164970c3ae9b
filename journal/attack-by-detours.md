# A fresh attack by letters, timers, effects and resumes

Somebody who had written none of the fixes for hangs and crashes attacked four real nodes, with `limits.stuck_turn_ms` at 2 s. Each attack aimed at the actors of one node, with a
handler or an effect that hangs, or that follows a bad pointer. One account sent 256 inputs, or 500 through one sender, and a thousand accounts sent one each. An honest player
then took the same way. With resumes, each session sent its message, and came back six times at other nodes as if it had seen nothing; one account had twelve sessions.
Each attack ran once, and the last by timers four times.

| hangs, by | one account: threads lost, honest wait | a thousand: threads lost, honest wait |
| --- | --- | --- |
| letters from many actors | 52, 1.8 s | 1,000, 3.2 s |
| letters from one actor | 24, 1.7 s | 1,000, 5.2 s |
| timers | 139, 2.0 s | 1,000, 5.7 s |
| effects | 3, 0.04 s | 1,000, **141 s** |
| resumes | 4, not timed during the attack | 1,000, not timed during the attack |

No node restarted, and no honest player was barred or lost its input. The one account was barred, and 996 of the thousand. Bystanders were undisturbed and the node drained
in time, but for the thousand effects: there the node grew by 107 MB, where 100 are allowed, and the bystanders' record wasn't checked.

| crashes, by | one account: restarts | a thousand: restarts |
| --- | --- | --- |
| letters | 1 | 3 |
| effects | 1 | 5 |
| resumes | 1 | 3 |
| timers | 1 | **two processes ended for good**; once that was mended, 3, 5 and 4 |

After one account the honest player's input ran. After a thousand the code was closed, for the honest player too, which is a known issue. Crashes had no bystanders.

**What it found.**

- [Two bad pointers at once ended a process for good](bugs/two-faults-at-once.md). Mended.
- A thousand accounts hold up an effect for minutes, since only four of a name take a step at once: `known_issue_many_accounts_whose_effects_hang_hold_up_no_other_players`.
  Nothing tells an honest effect from theirs before it has run, so a wider ration would only shorten the wait, at the price of more threads that spin.
- Reading for the attack found that [a ban ended a bar](bugs/a-ban-ended-a-bar.md), and that [a siege barred slow effects](bugs/a-siege-barred-slow-effects.md). Both were mended before these runs.
  A ban of the one account after its letters, timers or effects cost no further thread and no restart.
