# Commits, wake-ups and the bytes between nodes

## The bytes between nodes

**The problem.** A message of 64 bytes in `drain-one` sends about 1 KB between nodes, and the goal is 0.7. A sample of one frame in a hundred, on an overloaded machine:

| | frames for a message | bytes for a message |
| --- | --- | --- |
| the log's two copies | 0.08 | 999 |
| the message, and its answer | 1.56 | 232 |
| letters, and their acknowledgements | 0.48 | 68 |
| broadcasts | 0.28 | 49 |
| all else | 0.33 | 17 |

A broadcast already crosses each link once. A turn logs 270 to 340 bytes, of which the game's patch and outputs are about three quarters. Shorter ids and headers in mail would
save some 25 bytes a message, so that wasn't built.

| option | bytes for a message: four nodes, all that their links sent, one run each |
| --- | --- |
| as it was | 1,213 |
| LZ4 of each batch, once for both replicas | 981 |

The lab's payloads are random, so only names and ids shrink.

**Decision:** it is a setting, `protocol.compress_log`, and off. A batch has one player's input beside another's state, so its compressed size tells whether the two share a string,
even inside TLS. That needs a player who can also watch the links, but a default must not leak. Compressing whole links was not tried: it has the same fault, and would take over 100 KB
for each of a node's hundreds of links.
