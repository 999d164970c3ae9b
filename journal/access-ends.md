# How access ends

## The problem

At c449acb a grant was checked once, at the `hello`, and an expired token was welcomed if it named any session and an epoch above 1.
An attack on four real nodes showed what followed:

- A token that had expired a year before took all 16 connections of its subject on every node, so that its owner couldn't log in.
- Its made-up resumes woke 40,000 sleepers in 0.8 s, and one idle connection of it held a drain.
- Behind a load balancer, a banned subject that knocked every 2 s held a drain, because a refused login counted as a sign that the balancer
  still sent players.
- A connection made with a leaked key still opened channels after the key was removed and every node was rolled. No command showed its subject.

Two promises pull against a simple check of the expiry. A crash must cost a player nothing even if the token has just run out, and
a drain must never close a connection, however old its token is.

## Decisions

The options were weighed by reasoning, and only the chosen ones were built. `testing/e2e/tests/attacks` has a test for each attack.

**A handover has a pass; a crash has a trial.** The draining node knows that its client is connected, so it says so, in a pass that
is sealed with a key derived from the admin token. The pass holds the whole grant, so it also works when a provider has withdrawn the
key and the token can't be checked at all.

| other way | why not |
| --- | --- |
| The new node asks the draining nodes whether they hold the session. | Every stale `hello` would cost a message to each of them, and a node that has lost its peers hands over too. |
| The pass rides in the URLs of `doors`, so that no frame changes. | Proxies log URLs, and clients keep those URLs for later. |
| The key is derived from the cluster's address key, which the protocol already has. | That is in the directory and in backups, and reading either must not be enough to log in as a backend. |

After a crash there is nobody to vouch, and only the actors know a session. So for an hour an expired token is welcomed on trial, and is
closed after 5 s unless an actor knows one of its channels. A draining node begins no trial, or one after another would hold its drain.

**A doubted resume asks before it attaches.** Refusing all sessions' mail for sleepers would have been simpler, since a sleeper has no open
session. But it can have a closed one whose last deliveries an honest client has yet to fetch. So only a resume with an expired token
goes as an inquiry, which wakes nobody, and its messages wait at the gateway for the answer. That costs such a client one round trip.

**What an expired token holds is given up first.** Its logins and bytes are counted apart from its subject's, its channels don't count
against the subject's sessions, and a login with a good token displaces it.

**Revocation is what an operator does to a file.** Each grant names its key. A key that leaves `token.key`, or enters `revoked.keys`, closes its
connections at once, and each socket that moves in is checked too. A provider's list of keys is deliberately not consulted, since providers
withdraw keys every few days. The price is that a routine change of the cluster's own key must wait for clients to renew.

**A narrower renewal leaves, and doesn't cut.** The channel takes no more messages and then closes as if the client had left, so the
client learns exactly which messages ran.

## What is left

- A grant of nearly 8 KiB gets no pass, since the pass would be over the limit of a token. Its client hands over with the token.
- Holders of one subject's expired tokens share a budget of logins, so a thief can delay an owner who also has only an expired one.
- A connection that came with an expired token and renewed it stays on that budget, so a subject can have twice its rate of bytes.
