# The baseline

ea5cf1d, "Baseline: drain a node's actors, sockets and copies under live traffic", is the first commit that does the main job from
start to finish. On 32 virtual cores, `decant-lab run workloads/NAME.toml --seed N` for 7000 to 7002 and 7003 to 7005:

| | main number, ms | worst, ms | quiet p99, ms | slowest drain or move, s | CPU for a message, µs |
| --- | --- | --- | --- | --- | --- |
| `drain-one` | 129, 315, 615 | 172, 317, 618 | 15.2, 14.9, 21.3 | 2.9, 3.1, 3.1 | 133, 134, 135 |
| `hot-room` | 9.7, 15.6, 11.3 | 9.8, 16.6, 11.3 | 6.6, 6.7, 6.8 | 0.16, 0.17, 0.16 | 333, 333, 337 |

No run had an error or a reconnect. It already copies ahead, so the hot room alone was never the problem. [beat.md](beat.md) goes on from here.
