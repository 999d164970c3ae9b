# One lost link, or one node without the directory, stopped all collection of garbage

**How it showed.** The simulator's second reader noticed it. While the collector was cut from any one node, or alone lacked the directory, nothing was deleted anywhere. Its status said so, but deleted data
stayed beyond `erase_within_ms`. The seeds miss it, since they end their lasting faults before they look at the store.

**Cause.** A round needs every member's answer, and those took no detour. And only the first active node ever collected.

**Fix.** The collector's messages take detours, and a dropped round doubts the links to those that were silent. While the first node says in its pongs that it lacks the directory, the next stands in. The first
stops its alarm whenever another's round gets as far as collecting.

**Why nothing live is deleted.** The steps of a round are the same. It sends each message once, and `Collect` only after every `Pinned`. A late `Pin`, or that of a second collector, ends the pin that a node has, and that round then gets no answer.

**Tests.** `garbage_is_collected_though_the_collector_is_cut_from_a_node`, one way and both, and `…though_the_collector_lacks_the_directory`. Each kept some 60 packs for one actor before.

**Cost.** A detour has one more sort of freight, so the peers' layout changed. A node that hears nothing else from the collector knocks there after each round.

The cases that this left were [mended later](garbage-stayed-beside-a-node-without-the-directory.md).
