# Raising `VERSION` zeroed a renamed field

**How it showed.** A state's `#[serde(default)] gems` was renamed to `diamonds`. The cluster refused the build, and said to raise
`Actor::VERSION`. With that done the roll went well, and all 400 purses were empty.

**The cause.** The default `Actor::migrate` read the old fields by name, and serde skips those that it doesn't know. The refusal named
only the new field, so nothing hinted at the loss.

**The fix.** The default `migrate` makes the check that messages get, and fails if a field would be lost. That also covers a sleeper
that has missed a release whose `migrate` was later removed. A game drops a field by writing `migrate`, for which
`saved.decode()` is enough. The refusal at a build's start names the field that is gone too, and says what it needs.

**The test.** `a_higher_version_alone_drops_no_field_of_a_state` in `crates/testing/tests/state.rs` failed before. It also shows that
an alias and a `migrate` of one line are let through.

**What failed on the way.** The build can't be refused at its start, since nothing tells a default `migrate` from the game's own.

**What it costs.** With such a build, awake actors stay on their old nodes and block the drain, and sleepers halt when they wake,
until a corrected build runs. A state that the default migrates is written once more. No format changed.

**Second reading.** The default `migrate` still lost data in two ways, both shown by tests and mended: a list that moved from one variant to another,
and elements that a set or a map merged. `a_higher_version_alone_merges_no_entries_of_a_state` plays the second in the test kit. By reading, a
`migrate` that the game wrote is not checked at all, also when it was written for an earlier version.
