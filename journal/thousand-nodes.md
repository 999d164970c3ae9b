# A thousand nodes, simulated

Nothing here ran on a real network. `cargo run --release -p decant-sim -- scale 1000` repeats it, in about 8 minutes and 4 GB.

**Real:** 1,000 instances of the production core, each with its whole view, routes, log and doors (4 for each node); 200
clients on the production library; 50 drains, 5 at once, each followed by a restart. The checks of one owner, nothing lost,
no reconnect and no long wait were on, and held. All 12 million actor ids were looked up in one node's routes.

**Not real:** links, disks and the directory are the simulator's, and cost no time beyond their set delay. Only the actors
that were spoken to exist (about 20,000 turns ran), so the drains copy almost nothing and are far faster than real ones.
That is fair to the directory and the routes, which know only ranges of ids, and says nothing about anything else.

| nodes | 8 | 50 | 200 | 1,000 |
| --- | --- | --- | --- | --- |
| actors routed | 96,000 | 600,000 | 2.4 M | 12 M |
| fewest and most on a node, after the roll | 11,508–12,429 | 11,436–12,789 | 11,272–12,729 | 11,012–12,766 |
| idle: messages a second from each node | 31 | 31 | 30 | 30 |
| directory writes for a drain and restart | 67 | 55 | 58 | 55 |
| watch events for one, in all | 555 | 3,492 | 14,991 | 71,754 |
| redirects, and lookups, since each node's last start | 5, 1 | 1, 1 | 2, 0 | 0, 0 |
| shards after the roll | 78 | 705 | 950 | 1,750 |
| the directory | 23 kB | 179 kB | 364 kB | 1.3 MB |
| memory for a node, idle | 0.9 MB | 0.4 MB | 0.8 MB | 3.6 MB |
| a node's part of a core, idle | | 0.02% | 0.09% | 0.6% |
| the same during the roll | 1.6% | 0.5% | 0.9% | 3.4% |
| watch events to start the cluster | 667 | 24,042 | 385,137 | 9.6 M |

Counts are exact for the commit that added the command. CPU and memory include the simulator's own, and the machine was
busy: the same run's CPU varied by a quarter. A cluster that has been rolled all the way has about 16 shards for each node:
16,000 records are 3 MB to read, and take 5.7 MB and 40 ms in a node ([measured apart](shards-or-actors.md)).

## What grows with the square

Nothing on the path of a message or of one move. Three things grow with the cluster on every node:

- **The watch.** Every node hears every write: 72 events for each drain anywhere.
- **Planning.** Each tick walks all members for balance and keepers, and while any door moves, every node plans all doors
  again. In a profile, such walks are the largest part of the two CPU rows.
- **Links.** Every pair has one, so 499,500 in all, and each new link walks the routes once.

## What would give out first

This part is extrapolated.

1. **etcd, serving watches.** With 84 watchers, three real members spent at most 40 µs for each event delivered. At 1,000
   nodes that is 3 s of etcd's CPU for a drain. A drain a minute is nothing, and one a second takes 3 cores; the simulated
   roll, at 7 a second, would take 20. So a fast roll slows down, and actors wait longer for their claims. A cold start
   costs 9.6 M events, or 6 minutes of CPU: start a large cluster in groups. The remedy is etcd's gRPC proxy, or nodes that
   pass the watch on; routes already don't depend on it.
2. **Reloads.** If all nodes lose their watch at once, they read 1.3 to 4 GB between them.
3. **Writes to links.** Traffic that is spread over 999 links no longer shares system calls, so the CPU for a message rises
   towards one write and one read each. The simulator can't measure that.
