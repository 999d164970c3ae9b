# A replay in quarantine left out every turn

**How it showed.** A tester of the operator's tools had a replay hang once, so that "(replay)" was quarantined, and followed the runbook: show, lift, resume. Five of six acknowledged turns were gone. Once a resume
[had to name its replay](a-resume-gave-another-state-than-was-shown.md), the same tester found that `show` still offered that state.

**The cause.** A replay that may differ took the quarantine's refusal for another outcome of the turn, though no handler had run. That was ruled out only for the turns of another build.

**The fix.** No replay goes on past a turn whose handler didn't run. `show` then says that it has only the last saved state, and names nothing to accept.

**The same tester found two twins.** `accept-replay` left out the turns of a message that the new build no longer takes from its sender, which my first fix would still have done. And if the new build panicked in `accept-replay`, the actor was halted, and no longer went on when its own build returned. Whatever fails in another build's turn now leaves it waiting.

**The tests,** on real nodes, are `a_replay_that_is_in_quarantine_gives_no_state_that_could_be_accepted` and `an_actor_waits_on_for_its_version_if_the_new_one_panics_in_an_accepted_replay`, with the one after it.
