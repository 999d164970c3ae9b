# A flood on the admin port failed health checks, and cut the node from the directory

**How it showed.** One address sent 1,200 to 2,000 ClientHellos a second. Up to a third of the health checks failed, the node said that the directory was unreachable,
and an order to drain timed out. Pipelined requests for `/healthz` did the same now and then.

**The cause.** The admin server shared its thread with the directory's client, the watchdog and the signals, and limited no stranger's rate.

**The fix.**

- The server has a thread of its own.
- The handshakes from one address take turns, 2 ms apart. Those that wait are the first to be displaced, as before.
- A connection without a token is closed after one request.
- Requests for `/readyz` that come together share one question to the event loop, and those are at least 10 ms apart.
- The queue of the listener is as long as the system allows, so that a health check's first packet isn't dropped.

**The test.** `a_stranger_on_the_admin_port_gets_one_request_and_its_handshakes_take_turns` failed before the fix. It checks the second and third points, and no time limit.
The flood of handshakes that first showed the bug was run again once, and the drain and the health checks got through.

**What it costs.** One more thread, and 2 to 3 ms for each new TLS connection to the admin port. An operator behind the flood's own address waits with it.

**Second reading.** The new thread was suspected when a starved node was slow to give its status. Measured side by side with the old build, that came from
[detours](a-starved-node-took-detours.md). The single answer to a stranger had left [the test of SIGPIPE](sigpipe-in-a-restart.md) without its trigger,
which is mended.
