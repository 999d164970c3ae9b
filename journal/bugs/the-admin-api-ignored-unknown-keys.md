# The admin API ignored what it didn't know

**How it showed.** A tester of the operator's tools read that `"id": 3` in place of `"only": 3` makes a `discard` drop all parked inputs. That route was mended first. But most
others also ignored unknown keys, and all ignored a query: `/v1/actors/delete?dry_run=true` deleted the actor, and a misspelt `node` had `/v1/command` obeyed by whichever node got it.

**Fix.** Every request's body refuses unknown keys, also inside a command, and so do the orders that take no body. A `POST` refuses any query. A node of an earlier release will so
refuse an option that it lacks. A backup's manifest is the exception, since it is also read from the store, and none of its own keys is optional.

**Test.** `no_request_is_carried_out_with_a_key_or_a_query_that_is_unknown` tries every `POST` that the document lists, so a new route is covered too.
