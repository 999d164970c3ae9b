# The command's errors sent a player's escape sequences to the terminal

**Found by** the tester of access, a model; access-9.

**How it showed.** A refused move printed a player's text with its `ESC [2J`.

**Cause.** Only some of the lines for standard error were made printable.

**Fix.** One macro writes them all.

**Test.** `an_error_has_no_escape_sequences`.
