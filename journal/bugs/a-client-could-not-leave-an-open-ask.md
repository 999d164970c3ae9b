# A client couldn't leave while a late answer was open

**Found by** the tester of a connection's life, a model; resumes-6.

**How it showed.** A player's ask waited in a queue. Its `leave` never returned, and `on_leave` didn't run.

**The cause.** An actor drops what a leaving client hasn't read, so the libraries waited for all answers first. They can't tell an answer that is on its way from one that doesn't exist yet.

**The fix.** The actor can. A library with open asks sends `finish` with what it has received, and again after each answer. The actor takes that for a leave once the client lacks no answer.

**What was rejected.** To let the gateway wait until it has written the answers needs no new frame, but loses one if the connection changes just then. To close behind all deliveries, as a withdrawal does, would make each leave wait for a backlog of pushes.

**The tests.** `a_client_leaves_though_an_ask_waits_and_gets_the_answers_that_exist`, in `e2e/tests/clients/lives.rs`, and three cases of `messaging.script`.

**The cost.** A new frame, and a new mail between nodes. The open ask fails, and says that it has run.
