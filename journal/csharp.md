# The C# client

Unity and Godot let only one thread touch the scene, and a client for them can count on no packages.

**Who runs the session.** A thread of the library's own could hand over and acknowledge while the game is loading, but it needs a lock around every
call and a queue back to the game, and Unity's WebGL has no threads. So the session runs inside `Poll`, on the game's thread, and only the socket's
reads and writes run elsewhere. The price is that a game that doesn't poll doesn't hand over either. `Poll` reads before it looks at deadlines, so a
long frame isn't taken for a dead door; a test sleeps for 3 s and keeps its connection.

**The WebSocket.** `ClientWebSocket` can't be given a certificate check in .NET Standard 2.0. So the client opens TCP and TLS and asks for the upgrade
itself, and leaves the frames to `WebSocket.CreateClientWebSocket`.

**Trust.** The first version took a cluster's authority, as the Rust client does, and checked the chain with `X509Chain`. Every connection failed:
Mono's `X509Chain` can't read ECDSA keys, though its TLS can. Checking the signature by hand would have been cryptography of our own. So the client
uses the system's trust, or pins the doors' certificate.

**A wrong guess.** An acknowledgement came after 200 s in place of 20, and a message of 700,000 bytes was over the limit of 1 MiB. The session was
not at fault: Mono's compiler 6.8 reads `20_000` as 200000. The build script now refuses such numbers.
