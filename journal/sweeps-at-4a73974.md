# The seeds that failed at 4a73974

Four sweeps of 10,000 seeds began at 50000000, 51000000, 52000000 and 53000000. Five seeds failed, and none of them lost or repeated anything. The judge is unchanged for them, so a sweep will meet their like about once in 8,000 seeds.

| seed | what it showed |
| --- | --- |
| 50000246, 50006285 | A client was taken for away while a test's hold point kept its socket frozen. |
| 51006511 | A letter ran some 8 s late, since the call for it went to its writer's former owner. |
| 51009078 | The judge reported a dropped spare, though the connection stayed. |
| 52008323 | A join that lay unread expired at a change of connection. |

Each is among the README's [known issues](../docs/known-issues.md), with an expected failure.

A second reader went over the changes that earlier failures had made to the simulator. All mended a test that was wrong. Two leave it slightly less strict: the judge excuses the hang-up of a newer link beside an
older one that isn't read, and the simulated operator uncordons the last node without asking why it was cordoned.
