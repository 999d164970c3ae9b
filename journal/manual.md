# The manual

## The problem

A new user found the README's second screen frightening, and the manual hard to decode. `docs/` had 83,200 words by `wc -w`. It put rare cases before common tasks, and saved words by pronouns and private terms.
Plain sentences are longer, so the saving had to come from elsewhere.

## What each step saved

| step | words that left `docs/` |
| --- | --- |
| The lab's manual, the microbenchmarks, the methods and the lists of tests moved to `testing/`. | about 10,500 |
| The tour of the code moved to `ARCHITECTURE.md`, and a door's move to `crates/edge`. | about 5,500 |
| The rules for writers of a resuming client moved to `clients/README.md`. | about 5,000 |
| Repeats, and explanations of how a rule is enforced, were cut. A limit now stands in `bounds.md` or beside its setting, and not in both and in the protocol too. | about 12,500 |

So two thirds of the saving are moves, and the moved pages are as dense as they were.

`testing/manual.py` compares the figures with units, and the names in backticks, with those of an earlier commit. It found 16 that no page had any more. Two were real losses, and were put back.
The rest were earlier runs' figures, examples and other spellings. It can't see a lost sentence that has neither a figure nor a name, nor a figure that happens to stand on another page.

## A first reader

A model that had seen none of the code read the README and the tutorial. The tutorial was read and not run. The model wrote down ten questions, and answered them from `docs/` alone.

| question | outcome |
| --- | --- |
| Renaming a field and rolling back; the largest message and state; backups; a handler's panic | Answered. |
| Signing a token, and banning a player | No page said how to sign with the generated secret. |
| Charging a card once; a trade between players | No page had either. `patterns.md` now has both. |
| Rolling out a release | The step that installs the build stood only on the page for Decant's upgrades. |
| What to alert on | The runbook didn't lead to the alerts. |
| Machines, ports, and erasing a player | No page said which ports to open. |

It then compared the pages with those before the rewrite. Some twenty small promises had gone, such as that a roll runs no command while another node is down. So had three safety steps:
leave `# end` when a leaked key is removed, discard a salvage's repeated letters before a retry, and drop a backup only once a newer one is complete.
Two shortened sentences had become false: that a node's limits don't apply to a moved socket, and that a disk's node is stopped "for good". `testing/manual.py` can see none of these.
All are mended. Finer limits of memory, links and clocks moved to `ARCHITECTURE.md` to pay for that.

## What is left

No person who is new to the project has tried the pages. Effects, asks and `admit` are explained in full only by `cargo doc`. The pages on states, views, calls, generated clients and the protocol's frames were only touched.
