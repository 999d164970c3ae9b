# Figures that a command writes

**The problem.** [The page of benchmarks](earlier-benchmarks.md) was typed in, and had grown to 31 KB. Its figures came from over a dozen commits, some of them
"about" a commit, and from three kinds of machine. Its opening list gave `drain-one` a main number of 20 ms, while its first table had 37 to 44. Some verdicts
went by the median and some by single runs.

**What we did.** `decant-lab figures run` adds one line for each run to a file, and `decant-lab figures write` makes the tables from that file and a catalog of goals.
A test fails if the page differs from what the file gives. The prose repeats no figure of the tables, so it can't go stale.

| question | choice | what we rejected |
| --- | --- | --- |
| What is kept of a run? | A line of about 100 characters, which can be read in a diff and copied from a machine without a checkout. | Whole reports. They would allow new figures from old runs, but each has up to a thousand points of delay over time. |
| When is a goal met? | If the worst run meets it and no run failed. | The median, which hides the run that a player remembers. |
| What of a run on a busy host? | It counts, and its benchmark is marked as noisy. | Dropping it, or putting it in brackets as before. Whoever drops runs can choose the result. |
| What of a run that hangs or crashes? | Each run is a process with a time limit, and gets a failed line. | Running in one process. `fleet-1000` has ended without a report, and would have left no trace. |
| What if commits differ? | A row never mixes them, and the table names the commit of each benchmark. | Refusing to write. One late fix would then cost hours of runs. |

The lab's own figure for a fault lasts until 10 s after it, and the two faults of `failover` are 9 s apart. So the tables give a delay to the fault after which it ends.

Some goals have no row, because no single report has their figure: a node's logins a second, its memory for a connected player, the time of `decant status`,
and the goals that compare two runs, such as a front with doors or a drain with its control. The main number's rise over the same run's quiet time stands in for the last.
