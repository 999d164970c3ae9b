# The dashboard at 200 nodes

Its tests script their nodes. So we also looked at 200 real ones, in Chromium: nearly idle, on six cores, with a beat of 100 ms, while
20 were drained at once and switched off, and one was killed.

It was fast enough. One answer of `/v1/fleet` had 250 kB, and mostly took 30 to 100 ms; during the drains, which filled the cores, about
600 ms. The page used 5% of a core, screenshots included. But it misled:

- A drained node that was switched off turned red, as peers gave it up, and then vanished, so that every later tile slid along. A
  crashed one vanished too, and left "179 of 179" in green. Now a node that has left keeps a grey place for ten minutes.
- Finished drains left the list with their nodes: 19 of 20 done read "0 of 1 safe".
- An overloaded etcd painted 157 tiles red, and hid which were draining. Now what ails most nodes is only in the banner.
- A tile turned green when the directory said "drained", a moment before its node said "safe".
- When the serving node went, the page was a dead end. Now it links to two others.
- A moving actor counted on both nodes, so the total was up to 5% high. Now a source stops counting it once the target runs it.

Left as it is: the nodes are not asked in the same instant, so the total can miss or repeat a shard that moves in between; and while the serving
node's watch lags, a node that was just drained and switched off shows as "no answer".
