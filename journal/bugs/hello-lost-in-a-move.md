# A hello that waited for a provider's key was lost if its socket moved

**How it showed.** It was found by reading. A token from an OIDC provider may need a key that the node has yet to fetch, and its `hello` waits for that. If the
socket's door moved just then, the client never got an answer. A library dialled again after 3 s, and a plain client was closed after 15 s.

**The cause.** The waiting `hello` is kept by the clients' thread, outside the socket's image, and was forgotten when the socket was picked for a move.

**The fix.** A connection that is paused and has yet to log in counts as in the middle of its handshake. The door moves it once its login is decided, and waits
for it no longer than for any handshake.

**The test.** `a_client_whose_login_is_being_checked_moves_only_afterwards`, in `edge/tests/edge/handshakes.rs`. It plays the edge's owner, and has no provider.

**What is left.** A `renew` that waits for a key can be lost, but that client is reminded to renew again.

It was thought that a socket could still lose its `hello` if it was picked in the very pass in which that was read. It can't. A door picks only at the first `poll` of a
pass, before any socket is read, and the clients' thread has taken every event of the pass before. So a hello is either unread and moves with its socket, or has paused that.
`a_hello_that_is_there_at_the_moment_of_a_pick_moves_with_its_socket` holds the edge to this order. It passed without a change.

**The cost.** A door's move can wait up to 7 s for a provider that doesn't answer.

**Second reading.** I only read this, and found nothing new.
The claim that no `hello` is lost at a pick was read against the clients' thread. It holds: each pass takes all events, and a pick is ordered only between passes.
