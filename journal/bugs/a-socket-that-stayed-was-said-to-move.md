# A client heard of a move that was taken back

**How it showed.** The full CI found it: `a_socket_that_moves_between_two_pieces_gets_the_rest_and_later_ones` counted two `moved` frames for one drain. On a loaded machine
it failed in 11 of 36 runs. In those 11, and in no other, the source had logged "took back sockets", because its target needed over 100 ms for a socket with 3.5 MB to send.

**The cause.** A source takes a batch back by importing its connections, as a target would, and every import sent `moved`. So the client was told that "another node" held its connection,
with the name of the one that it had all along. Nothing was lost. But the lab counted such a stream as moved, and a test that takes the first `moved` for the target's could fail.

**The fix.** `Gateway::take_back` is an import that says nothing. The test that failed is unchanged.

**The test.** `a_client_whose_socket_is_given_back_hears_of_no_move_until_it_has_moved` holds a batch and kills its target, so it needs no load. It fails without the fix.
