# In TypeScript, a new token overtook the tells before it

**How it showed.** A tester of the clients sent a match's result, and in the same task set a token that no longer covered the match. The tell never ran, in 3 of 3 runs. The game was told so. In C# it ran.

**The cause.** TypeScript writes its frames after the caller's code, and those that need no room in the window first. The other libraries write in each call.

**The fix.** `setToken` first queues the messages that the window has room for.

**What stays.** In each library a message that waits for `joined`, for the window or for a connection goes after the token, and fails with its channel. To hold the token back would let one stuck actor delay a renewal
for all. The libraries' documents say to flush first, and it is a known issue.

**The test** is `a new token does not overtake the messages before it`. The tester's script was run again on real nodes.
