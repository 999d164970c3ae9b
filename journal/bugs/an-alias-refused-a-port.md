# A game with an alias on a variant was refused once it was ported

**Found by** the tester of the operator's tools, a model; operator-9.

**How it showed.** With `#[serde(alias = "Walk")] Go` under 0.1.0, no ported node started: "the variant `Walk` is gone".

**The cause.** The tracer listed each alias as one more variant.

**The fix.** A traced variant may go if another with the same contents stays.

**The test.** `a_port_may_drop_an_alias_and_may_not_take_a_number_for_a_text`.

**What it costs.** A port that drops a real variant of that sort is admitted too. What uses it waits or is parked, and a build that has it again is admitted.
