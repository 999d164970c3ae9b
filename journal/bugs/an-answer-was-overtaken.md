# A letter overtook the answer that its turn had given before it

**How it showed.** A `HandleLater` answered "granted", and then told the asker "revoked". The asker ran them the other way round, and kept what was revoked. If the ask was from an earlier
turn, the order was right. A push overtook a client's answer in the same way. A tester of the core found it on real nodes.

**The cause.** The answer to a turn's own ask was kept apart from its outputs, and left after all of them. That is right for a `Handle`, whose answer is its last act.

**The fix.** If outputs follow the answer, the turn marks its place with `Output::Reply`. Other turns log what they did before.

**The test.** `an_answer_keeps_its_place_among_the_letters_of_its_turn` in the test kit. The simulator's game doesn't use `Context`, and never answers early.

**What it costs.** A new output in the log.
