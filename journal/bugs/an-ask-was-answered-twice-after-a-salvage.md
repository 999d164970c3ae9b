# An ask was answered twice after a salvage

**Found by** the tester of the operator's tools, a model; upkeep-4.

**How it showed.** Twenty actors had their deferred asks answered, and then the answering actor's log was lost and salvaged. Each got a second `handle_answer`, with `Expired`.

**The cause.** The salvaged image still had the asks as deferred. What it then answers is a new letter, and only old letters were marked as ones that may have run.

**The fix.** A salvage puts those asks in doubt. Their answers are parked at the askers until an operator decides, as such letters are. A restore doesn't, since the askers go back too.

**What was given up on paper.** To drop the asks would leave those askers waiting for ever, and unnamed, whose answer was yet to come. The asker can't tell by itself, since it keeps no list of its open asks.

**The test.** `the_answer_to_an_ask_that_was_deferred_before_a_salvage_waits_for_an_operator` in `actor/tests.rs`.

**The cost.** Every ask of another actor that was open at the salvaged checkpoint needs that decision, also one that was never answered.
