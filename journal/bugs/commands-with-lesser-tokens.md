# Three commands answered wrongly with a lesser token

**How it showed.** A tester, a model, used tokens of the scopes `read`, `deploy` and `support`. `actor list --beside` said that a group of three was empty. `shapes` said that the node had not joined. `export` tried for a minute, and exited with 1 and not 4.

**The cause.** Each took what a node withholds from such a token for something else: the address key for zero, and a 403 for a node that isn't ready, or for a passing fault.

**The fix.** `/v1/where` names the actor's id, so the command needs no key; with an older node it fails as refused. `shapes` takes the first ready node if it may not compare them. A 401 or 403 ends an export or a backup at once. So it does `doctor`, which a second tester saw print "etcd ok" without having examined a node.

**The test.** `lesser_tokens_get_a_right_answer_or_a_refusal`. The fix adds a key to that answer of the admin API.
