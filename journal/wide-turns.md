# Wide turns

## The problem

In `wide-turns` one room rewrites 56 KB in each of 3,000 turns a second. While it kept up, it logged 165 MB a second. After one pause of 200 ms it logged about 105, and stayed behind
with ten cores idle. The main number was 5 to 11 s, and status showed no problem.

An actor that is behind gets visits of 24 ms. An [interim](interims.md) could have only 64 KB, which two of these turns exceed, so each visit came home with up to 4 MB.
The log takes a write of over 1 MB as bulk, at 256 KB for each batch. The actor stood idle meanwhile, so its next visit was as large.

## The options

| option | figures | verdict |
| --- | --- | --- |
| End each visit at 768 KB | Main numbers of 208 and 207 ms in a trial. | Kept as a last resort, at 512 KB, for visits that can have no interims. Alone, it makes the actor wait for the loop every few turns. |
| Interims of up to 1 MB, joined if they wait for room | Not built. Interims that waited were always joined to their visit's end. A log that is briefly full would have made bulk of them again. | |
| **Interims of up to 1 MB, which wait one by one** | The story below: 1.45 to 1.60 s before, and 0.31 to 0.55 s after. | Chosen. |
| Longer [groups](groups.md) for every actor that is behind | Not built. Long groups cost `busy-rooms` 15% more beside its handlers, since they no longer fit the cache. That would lower a top rate again. | |
| **Longer groups only after a visit that waited for the log** | The same story: 0.18 to 0.26 s, and 4.3 MB logged in place of 12.9. | Chosen. |

The story is in the simulator: 250 turns that each rewrite 100 KB, with syncs of 50 ms. Its figures are from four seeds. With syncs of 4 ms it showed no difference at all, so
a log that keeps up gains nothing and loses nothing.

## What changed

- Each part of a visit's result waits in `host/results.rs` by itself, in order. A visit that is given up loses the parts that wait, of which nobody has seen anything.
- A group grows until its patch has a third of a megabyte, so that one doubling too many still makes no bulk. So turns share much only if they keep to a few hundred kilobytes of the state.
- The target of a move logs entries of up to 1 MB at once too. It would otherwise be slower than its source.
- Status already named an actor that had run for ten seconds without catching up. It counted only the time on a worker, which was about half here. It now counts the waits for a worker and for the log.

## The result

On 32 quiet cores and fresh seeds, `wide-turns` had main numbers of 245, 235 and 222 ms, of which 200 are the ordered pause. The quiet median was 7 to 9 ms.
That build also had the first version of [the rounds of a move](summaries.md). The older figures are from other days.

## What is left

A single turn that logs over 1 MB is still bulk, and its actor waits for it. That rate is the same with and without a backlog.
