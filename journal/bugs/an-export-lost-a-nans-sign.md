# An export lost a NaN's sign

**Found by** the tester of the services, a model; services-17.

**How it showed.** 0.0/0.0 came back from an export and an import with other bits, and `total_cmp` sorted it at the other end.

**The cause.** Every NaN was written as `"NaN"`.

**The fix.** Any but Rust's own is written as its bits, with 32 for an `f32`, since to widen a signalling one changes it. Clients' JSON is as it was.

**The test.** `a_nan_keeps_its_bits`.

**What it costs.** A tool that reads exports meets one more form.
