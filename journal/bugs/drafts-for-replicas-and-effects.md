# Untested drafts for five open bugs

[This patch](../attempts/replicas-and-effects-untested.patch) against d9083b66 was **never compiled or run**, and neither were its stories. It lacks at least the exports of `small_zones` and `ZoneId`. All five bugs are open.

| bug | the idea | the doubt |
| --- | --- | --- |
| stress-3: the first node of a zone gets every log | A zone with under an eighth of the nodes is chosen only by the eight writers before it on the ring. | The other logs keep two replicas in one zone. |
| stress-4: logs chase each other on slow disks | A replica gets two of its writer's own syncs more before it counts as slow. | A disk with more logs is slower than the writer's. A hanging replica is replaced later. |
| known-45: a drain waits 30 s for a node that was slow | Such nodes are tried again early, one at a time and each once. | |
| actors-9: a move repeats quick effects | A result that has come ends the deadline, and any number of effects is named before the fence. | It changes the peer protocol. A result that is dropped after its arrival must still lead to a restart. |
| known-15: two moves repeat an effect | A target that gives up sends the results in its queue to the source. | One that comes later is still lost. |

For stress-2, where a recovery holds a whole log in memory, a limit on logs by the node's memory was turned down. It would shorten the outage of the store that is promised to stop no awake actor.
