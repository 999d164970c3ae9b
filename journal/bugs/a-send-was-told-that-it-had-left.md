# A send was told that the client had left a channel which the actor had ended

**How it showed.** The check of the promises saw the TypeScript library refuse four asks with the code `left`, on a channel that the actor had ended. C# did the same by reading, and its test showed it.
The messages never ran, as the error said. But its scope said that the channel goes on, and a game that takes `left` for its own doing wouldn't join again.

**The cause.** Both libraries tell the game of events in order, and their sessions are ahead of that. A listener, or the code behind an answer, could send on a channel whose close was still in the queue. The session
had one refusal for that and for a channel that is being left. Rust waits for the close, and was right.

**The fix.** Such a send gets the error of the close that waits, or that of the session's end.

**The tests** are `a send just before the game hears of a close gets the reason of that` and `ASendJustBeforeTheGameHearsOfACloseGetsTheReasonOfThat`.

**The cost** is one search of the queue for each channel that refuses a send.
