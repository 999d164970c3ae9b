# A node's logins, and its memory for a player

The goals are 10,000 logins a second and 12 KB for a connected player, with its own actor and two sessions. The benchmarks `logins` and `idle-players` measure them.

## Logins

**The problem.** 15,000 players took 2.5 s to log in to a node of eight cores. Helpers shared the handshakes, but the first of the clients' threads wrote all their answers.
In a profile those sends were 23% of that thread, and its waits for the helpers 9%.

| one run each, on quiet cores | 15,000 logins | the first thread's CPU time for each |
| --- | --- | --- |
| as it was | 2.5 s | 131 µs |
| a helper writes the answer that it has made | 1.9 s | 94 µs |

The first thread still waits for its helpers after each round. On a machine with five threads for each core, and under a profiler, one run took 100 s.

## Memory

**The problem.** A player took 12.2 to 14 KB. An allocator that counted live blocks by size showed where, for 5,000 players and 500 lobbies.

| | bytes for a player |
| --- | --- |
| its actor, and that one's slot | 2,050 |
| the gateway's connection and two channels | 1,620 |
| the two queues of its unacknowledged messages, and the two of its unread deliveries | 1,340 |
| all blocks of Rust under 20 KB | 8,940 |

Each of those four queues began with room for four entries, and never held two. They begin with one now, which is 1,000 bytes less.
