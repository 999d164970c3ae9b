# A check passed elements that had become another type

**How it showed.** We found it by reading, while [mending the check of replayed states](one-untagged-enum-slowed-every-check.md), and showed it with a unit test. It was not run on real nodes. A turn moves thousands of numbers
from one variant of an enum to another, whose elements are converted with `try_from`. That refuses one of them. The check passed, so the turn would have been acknowledged with a state that can't be loaded.

**The cause.** A batch that came back once is left out of later read-backs. It was known by what its elements tell serde, and a converted or transparent type tells serde nothing of itself.

**The fix.** A batch is also known by the names of its elements' types, and for a map by those of its keys and values. It takes them from a collection's first entry, so a hand-written `Serialize` that mixes types isn't covered.

**The test.** `a_checker_reads_elements_again_that_have_become_another_type`, in `crates/wire/tests/values.rs`, failed before.
