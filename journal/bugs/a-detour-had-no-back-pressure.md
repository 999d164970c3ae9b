# A detour had no back-pressure

**Found by** a tester, a model; pressure-7.

**How it showed.** Rooms showed 10 MB a second to players behind a narrow link, and then lost their direct way there. The third node grew to 220 MiB and closed a sound link, and a player who used only that link waited 19 s.

**The cause.** The third node passed mail on at once, and so granted new credit. The rooms waited only for slow links of their own node.

**The fix.** The sender puts a mark after each 256 KiB of deliveries, which their receiver returns. While over 2 MiB are unconfirmed, that receiver counts as having a slow link. See [back-pressure](../back-pressure.md).

**The test.** `rooms_wait_for_the_last_receiver_of_a_detour`, which has a mutant.

**The cost.** A detour carries 2 MiB of large broadcasts and views in a round trip. A mark is an `Echo`, so the protocol is as it was.
