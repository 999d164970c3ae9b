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

## What is left

No reader who is new to the project has tried the pages. The pages on states, views, calls, generated clients and the protocol's frames were only touched.
