# A quicker build

**Problem.** A release build took five minutes on 32 cores. By cargo's timings, all libraries were done after a third of that. The rest was thin
link-time optimization of 14 programs, seven of which hold a whole node.

**What we did.** `make build` makes only `decant` and `decant-lab`, and dependencies carry no line tables. [Benchmarks](earlier-benchmarks.md#at-6cfe74cc)
has the times. The two changes were not timed apart. For tests, CI builds without line tables, five programs without tests are no longer linked as tests too, and the
test kit's nine programs are one.

**Not done.** Without link-time optimization the simulator had been measured a third to a half slower, so releases keep it. Moving `api/`, `ids` and `time` out of core
would spare six crates a rebuild after a change to the protocol. But a rebuild's longest chain is core, the node, the lab and its final program, and that would
stay. The rebuild after a change to core has not been timed.
