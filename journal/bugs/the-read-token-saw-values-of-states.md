# `read.token` saw values of states

**Found by** the tester of access, a model; access-6.

**How it showed.** The fleet's problems quoted a card number, from a failed `migrate` or an effect's panic.

**Cause.** The game's words were part of plain sentences.

**Fix.** They are marked where they enter a sentence, and left out where a request of the scope `read` or `deploy` ends. So it doesn't matter which field or node they have passed through.

**Test.** `a_token_that_only_reads_sees_none_of_the_games_words`.

**The first marks were ordinary quotation marks,** so a French name blanked its line, as found by a tester of the fix, a model; mended-store-6. They are now `⟦` and `⟧`. A player who puts those into a name still hides the rest of that line from these scopes, though not the problem itself.

**That was mended later.** Each mark now has a tab, which no name can have: `the_marks_themselves_hide_nothing_in_a_name`. Escaping the names would have spoilt the commands that status offers for pasting.
The first try leaked the words, since the quick look for a mark saw the tab as JSON writes it. The older test caught that before it landed.
