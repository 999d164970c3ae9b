# A port that couldn't read its times was admitted

**Found by** the tester of the operator's tools, a model; operator-7.

**How it showed.** Under 0.1.0 a timer had a `DateTime` with `ts_seconds`. The port dropped that attribute, was admitted, and parked all such timers. The build with an `i64` was then refused for good.

**The cause.** Any traced format could become any restricted one, even a number a text.

**The fix.** It is compared with the format within the restriction. Only `Code` is excepted, whose variants the tracer saw.

**The test.** `a_port_may_drop_an_alias_and_may_not_take_a_number_for_a_text`.

**What is left.** No shape tells one text from another. So if a `with` only chose another spelling, the port is admitted all the same.
