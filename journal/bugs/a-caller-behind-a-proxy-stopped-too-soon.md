# Behind HAProxy, a caller stopped repeating too soon

**Found by** the tester of outside services, a model; outside-8.

**How it showed.** The proxy made up a 502 or a 504, which by `calls.md` was final.

**Cause.** The page knew no such responses, and the proxy's file gave a call 30 s of its 60.

**Fix.** The file allows two minutes. Only a failure with Decant's own body is final, for the page and for the command.

**Test.** `only_a_nodes_own_timeout_ends_a_call`.
