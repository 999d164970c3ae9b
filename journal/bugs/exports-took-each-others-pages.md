# Exports that began together took each other's pages

**Found by** the tester of calls, jobs and imports, a model; services-3.

**How it showed.** Of two exports that began at once, the players' file had only guilds. Both exited with 0.

**Cause.** Both chose the same number for their cut, and a node gave its next page to whoever named that number.

**Fix.** A cut belongs to the first command that asks for it, and no other can read it or end it. All commands ask the same node first, so one of them wins and the others wait. An export also refuses a gap in its pages.

**Test.** `exports_that_begin_together_each_have_their_own_actors`.

**Cost.** One more round trip for each cut.

**What failed.** That test also passed with only the node's check of the owner taken out. `a_cut_obeys_only_the_command_that_took_it` fails without that.
