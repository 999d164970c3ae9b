# A replayed actor that ended and started anew in one visit lost its new state

**How it showed.** A room called `cx.end()`, a letter started its next life with a state of over 64 KB, and the next input panicked or had no handler. The room was then `Default` again, in 20 cases of 20, and
nothing was reported. A tester of [the shared check](a-replay-was-not-checked.md) found it on real nodes.

**The cause.** Once a visit had put off a check, each later group was put off too, and dropped the saved bytes as outdated. But the new life's first turn had been saved, and the next changed nothing. So those bytes were the state.

**The fix.** A group is put off only if the instance is ahead of the saved bytes. The one other place that drops them has just checked a turn's result.

**The test.** The story `an_actor_that_starts_anew_behind_unchecked_turns_keeps_its_new_state`, in which the judge missed two letters before. No seed had met it.
