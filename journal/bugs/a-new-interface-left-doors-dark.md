# Doors and fronts went dark for good when their interface was made anew

**Found by** the tester of the fronts and the tester of what lies outside Decant, both models; fronts-6 and outside-5.

**How it showed.** `eth0` was deleted and made again, as when a VLAN is restarted, or got another MAC address. Once the neighbours' entries had run out, no player got in there. Status had no problem.

**The cause.** The socket for ARP was bound, and the interface's index and address were read, only at the start. So was the socket for a front's ICMP.

**The fix.** Both bind again at intervals. If the index or the address has changed, every address that is held is announced.

**The test.** `an_address_is_answered_for_on_an_interface_that_was_made_anew_or_got_another_mac` failed with "the door is not at" the second address. The socket for ICMP has no test of this.

**What is left.** A node whose interface is missing at its start takes no doors. The fix costs six system calls a second.
