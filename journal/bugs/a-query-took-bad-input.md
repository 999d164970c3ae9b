# A query took any number for a cursor, and dropped one of two equal names

**Found by** a tester, a model; a lead of field4.

**How it showed.** `"from": "100"` gave a page, and of `{"map": ["a"], "map": ["b"]}` only the last counted.

**The cause.** The cursor was read as any hexadecimal number, and both the admin API and `/v1/find` read the tags into a plain map.

**The fix.** A cursor must be spelled as `next` spells it, and a name that comes twice is refused.

**The test.** `a_handler_gets_its_answer_or_the_reason_why_its_query_is_bad`, `a_query_may_name_a_tag_only_once`, and a step of `the_index_follows_an_import_a_reset_a_drain_a_crash_and_a_restore`.

**The cost.** None.
