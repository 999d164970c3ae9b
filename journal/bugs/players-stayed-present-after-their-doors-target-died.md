# Players stayed present after their door's target had died

*What this entry leaves open is settled by [doubt](../doubt.md).*

**Found by** the tester of the record, a model; record-1.

**How it showed.** A node died while a door moved to it. One batch of players counted as present for up to a minute more.

**The cause.** The source forgets a batch when it releases it, but its actors take the source for the holder until the target attaches. If the target dies in between, that holder lives and says nothing.

**The fix.** The source keeps the farewells of released connections until the move ends, and sends them if the target dies. They lose against a resume elsewhere, by their epoch.

**What was rejected.** To keep them beyond the move would report a client whose socket the target has passed on since.

**The test.** `a_client_is_reported_whose_doors_target_dies_before_it_has_attached`, in `sim/src/scenes/absences.rs`. The case with a drain was run from a copy whose client puts [fragments](a-proxy-hid-a-plain-clients-download.md) together. The original lost the actors' large records from its seventh death on.

**The cost.** The source decodes each batch once, and keeps about 200 bytes for each channel during the move. A target that gets no attach through until after the move's end, and then dies, still leaves that minute.
