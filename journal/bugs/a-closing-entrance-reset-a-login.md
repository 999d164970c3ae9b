# A draining node reset a login that had just connected

**What showed.** Once, in a full run of the tests on a loaded machine, a login got a 502 from HAProxy during a drain. HAProxy tries another node after a refusal, but says 502 if a connection is made and then reset.

**The cause, as far as reading shows it.** A node that began to refuse clients accepted those that waited, and then closed its listener. The kernel resets whatever has connected between those two steps, which a busy machine
stretches to milliseconds. It also forgets the handshakes that it has answered, so on a real network the gap is never under a round trip. No trace of the one failure was kept, so nothing proves that this was its cause.

| option | verdict |
| --- | --- |
| Have HAProxy repeat a request that got no answer | Rejected. It helps no other balancer, nor one that passes TLS through. |
| Drop new SYNs with a socket filter, and close later | Rejected. A dropped SYN costs its client a second, and it needs a timer. |
| **Tie the listener to an interface that doesn't exist** | Chosen. No new SYN finds it, so the kernel refuses them. Handshakes under way still end in its queue, and it keeps the port. |

Other systems than Linux close the listener as before. The edge's test `a_tcp_handshake_that_is_under_way_as_the_entrance_closes_is_served` fails without the change.
