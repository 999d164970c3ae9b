# Changes that milder rules had admitted still changed values

**Found by** reading the fixes of [a wide integer's sign](a-wide-integer-lost-its-sign.md) and its kin, by a model. Those refuse new builds, but what a cluster has admitted stays admitted.

**How it showed.** In such a cluster a sleeper's `i128` of -5 still woke as a huge `u128`. A struct that had become a map lacked its unused added fields. And after a rollback,
a node that followed a logged change took `0::A` for an address, and stored it as `::a`.

**The cause.** The bytes don't show the first two, and a load knew nothing of the shape that had written them. Only a whole state was checked for its spelling, and not a patch.

**The fix.** Once it is admitted, a build takes the last shape of each earlier `VERSION` from the cluster's history. If that is one of those changes, the default migration follows both shapes through the state's bytes
(`schema/src/stored.rs`), and fails only at a value that would change. That actor waits, and says why, until a release has a `migrate`. A patch's texts are checked as a state's are.

**What was given up on paper.** Refusing every state of such a version would stop all sleepers, though most have no negative number.

**The tests.** `a_change_that_milder_rules_have_admitted_stops_only_the_states_that_it_would_misread`, `a_default_migration_that_milder_rules_have_admitted_changes_no_sign`,
and `nor_is_a_text_respelled_that_a_later_release_has_logged_in_a_patch`.

**The cost.** Those actors wait, where they used to go on with a wrong value. A patch with a `Uuid`, an address or a time is written once more when it is followed.

**What is left.**

- A game's own `migrate` reads as it pleases. Its old types have no shape.
- A struct that has dropped an added field loads the states in which that was unused. Nothing stored is lost, and no code can read the field. Refusing them would stop every sleeper of that version.
- A `null` that an operator once wrote for a unit struct in a message is a `None` if that has become an `Option`. A letter doesn't name the build that it was written for, so both are the same bytes:
  `excluded_a_stored_null_for_a_unit_struct_stays_one_if_that_becomes_an_option`.
