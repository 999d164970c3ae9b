# One handshake by a stranger got a node declared dead

**How it showed.** One connection to the peers' port sent 56 KB of self-made certificates, and the event loop stood still for 5 s.

**The cause.** The acceptor gave any chain to webpki, on the event loop. With eight authorities of one name, that tries every order
of them, and it checks no signature before it has found a path.

**The fix.** `peers/verifier.rs` refuses a chain with more than three intermediates unread, for the dialler as well as the acceptor.
Two more faults of the same port were mended with it:

- Only two connections were accepted in a pass, but any number were read. A stranger could open a thousand, and then begin all their
  handshakes at once. Now eight connections that have yet to identify themselves are read in a pass.
- The acceptor didn't look at the name in a certificate, so a door's certificate that was signed with the cluster's authority and had no
  extended key usage passed for a peer's. It must now be for `decant`.

**The tests.** In `peers/tests.rs`: `a_long_chain_of_certificates_is_refused_unread`,
`handshakes_that_come_all_at_once_take_turns_with_the_rest_of_the_loop` and
`a_certificate_of_the_clusters_authority_for_another_name_is_no_peers`. All three failed before the fix.

**What it costs.** A peer's chain may have three intermediates at most. A node with a longer one refuses to start, and says so.

**Second reading.** Read only: the verifier, and the limit on handshakes in a pass. Nothing was found.
