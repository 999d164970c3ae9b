# The token that only reads got the address key

**How it showed.** `/v1/status` gave `address_key` to the token that is meant for Prometheus and the dashboard. That key is the secret
which keeps clients from choosing addresses that all land on one node.

**Cause.** A node's status has the key, so that tests and the lab can tell which actors a shard holds. The routes checked which paths the
token may get, and not what is in the answers.

**Fix.** The two routes that give a status put 0 there for that token. The reports that make up `/v1/fleet` never have it.

**Test.** `the_token_that_only_reads_does_not_learn_the_key_that_places_actors` looks for the key in the answers of all five paths that the token opens.
It failed on the old node.

**Cost.** None.

**Not covered.** A cluster whose token for reading has leaked keeps its key, which can't be changed.

**Second reading.** Read only. The key is in no other answer of the five routes that this token may ask for.
