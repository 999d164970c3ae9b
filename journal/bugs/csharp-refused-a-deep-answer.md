# C# couldn't read an answer that was over 512 levels deep

**Found by** the tester of the libraries, a model; libraries-12.

**How it showed.** A chain of 600 posts threw "a body nests too deep", though a handler may make 2,048 levels.

**The cause.** Fixed limits protected the stack.

**The fix.** The limit is 2,048 levels. From 256 on, the library also asks the runtime whether the thread has stack left, and throws if not.

**The test.** `AnAnswerMayNestAsDeeplyAsAnActorCanMakeIt`.

**What it costs.** A thread with a small stack still can't read the deepest. Only Mono was tried.
