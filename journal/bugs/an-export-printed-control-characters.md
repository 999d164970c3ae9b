# An export sent a player's control characters to the terminal

**How it showed.** A tester, a model, stored U+009B, which begins an escape sequence. `decant export` wrote it raw.

**The cause.** JSON escapes only the characters below U+0020, and this was the one command that printed JSON without `printable_json`.

**The fix.** It uses that too, which keeps each value. The function now copies whole stretches, since an export may have gigabytes. The test is `an_export_sends_no_control_character_to_the_terminal`.
