# A Mono game crashed as it exited after closing its client

**Found by** the tester of the libraries' fixes, a model; frames-1. An earlier fix, 073b04e9, had caused it.

**How it showed.** A program disposed or closed its client, and returned from `Main`. In 28 of 215 runs it aborted or hung. With the library of 9b4b1d2f none of 103 did.

**The cause.** The socket's writer waits a second after any error, so that the reader can report the door's last words. Disposal is such an error. If that was the program's first timer, Mono started its timers' thread while it shut down.

**The fix.** The writer of a disposed socket ends at once. In the tester's runs with that line, 2 of 204 exits still failed, at another assertion of Mono's. A program without Decant fails about as often.

**The test.** `TheWriterOfADisposedSocketEndsWithoutATimer`.

**The cost.** None.
