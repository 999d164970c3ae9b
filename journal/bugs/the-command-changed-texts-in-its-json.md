# The command changed texts in its JSON

**Found by** the tester of calls, jobs and imports, a model; services-7.

**How it showed.** `actor call` and `--json actor show` printed U+FFFD for U+007F to U+009F.

**Cause.** JSON went through the same filter as text for people.

**Fix.** In JSON those characters are escaped.

**Test.** `printed_json_keeps_its_texts`.
