# Access

## The problem

An attack on the first version, at 3d5f158, needed no skill. One address filled a node's table of connections, large JSON frames without a token
took the thread that serves all clients, one token made any number of actors, and one nested body restarted a node. A public JWK in
`token.key` became a secret that anybody could sign with.

## What was measured

Four nodes with TLS, doors and default settings, in release builds, and 32 bystanders that each asked 20 times a second. The machine was busy
with other work (a load of 60 to 95 on 32 cores), and each attack ran once. So only the large differences mean anything.

| attack | at 3d5f158 | now |
| --- | --- | --- |
| JSON frames of 1 MiB, without a token | median 9.0 → 887 ms, at 18 Mbit/s | 8.9 → 17.3 ms, at 400 Mbit/s |
| The same with a token | 6.9 → 977 ms | 8.0 → 8.0 ms |
| 18,600 bare connections from one address | 3.0 → 4.0 ms; 0 of 20 logins work | 3.4 → 4.3 ms; 20 of 20 |
| One subject logs in without pause, for 40 s | 10.1 → 13.2 ms; too slow to fill the table here | 10.0 → 14.5 ms |
| One subject joins new actors | 7.3 → 14.9 ms; 112,394 actors on the node that it chose, in 15 s | 7.7 → 12.4 ms; about 300 on each node, and it gave up after 9 s |
| An enum nested 500,000 deep | a node restarts, and 8 bystanders lose their connection | 10.5 → 8.1 ms; refused |
| Unfinished messages without a token | 1 MB for each connection | 26 KB for each, at the largest hello |
| 520 idle connections to the admin port | no answer | answers |

No bystander lost a connection in any attack on the new version.

## Decisions

**Strangers are evicted, not refused.** A limit that refuses the newest lets a flood keep everybody out. When room is short, the address with the
most connections that have not said hello loses its oldest, so a flood displaces itself. The limit for one address is 6,000, since a
carrier's NAT or a whole drain can bring 5,000 at once.

That was not enough. With 5,000 clients of the library on one node, logins failed after 15 s: each client dials up to three times while it
waits, the node accepted all of those faster than it could sign, and it signed for dials that were already given up. Now a node that is behind accepts
one connection in a pass and leaves the rest in the kernel's queue, and it drops a dial that was closed before its handshake. All 5,000 then log in.
In one run 2,188 dials of the library were still evicted or late; 5,000 plain clients, which dial once, meet no refusal.

*Superseded: the libraries now make [one dial at a time](silence.md).*

A refused stranger was at first read to its end, so that a reset would not overtake the reason. The attacker then sent 996 Mbit/s, and the median went from 11.0
to 23.9 ms. Now only 32 KiB more are read.

**A subject is limited where it costs.** Bytes are counted on the clients' thread, where they are parsed, and a fast subject is
slowed and not cut off. New actors are counted by the node that would own them: only it knows that an address is new, and a gateway that waited to
be told could be cheated by hanging up first. Each node counts by itself, so a subject's total grows with the cluster. A shared count would put
a round trip into every login. JSON bodies are now packed in one pass, without a tree of values in between.

**An expired token may still open a connection**, if it names a session and a later epoch. It can only resume channels whose binding it knows. The
other way, a pass that the old node signs for a handover, would not help after a crash. The price is that a leaked, expired token can hold that
subject's idle connections until it is banned. The door tells the client when to renew, so no library needs a clock or a JWT parser.
*Superseded: that price proved too high, and [How access ends](access-ends.md) replaces this decision.*

**A secret must say that it is one.** A list of the forms of public keys can't be complete: a bare Ed25519 key in hex looks just like the secrets that we
used to generate. So generated secrets begin with `decant-secret-`, and any other needs a setting.

**Files.** The run in which nodes ran out of files was not reproduced, but reading found three ways to get there. The bounds of the clients', the admin
and the peers' port added up to 20,036 of 20,000. A door's sockets were restored on the strength of room that logins could take meanwhile. And
the log kept every file of 8 MB open. All three are closed, and each accept also asks the kernel how many files are in use.

**OIDC.** A hello with an unknown `kid` waits for one fetch, because Keycloak signs with a new key at once. Against Keycloak 26.4.7, access and ID
tokens logged in, a refresh token did not, and the first login after a rotation took 0.08 s. Auth0 and Firebase were not tried; the tests use
tokens of their shapes. Credentials are reloaded by comparing the files every 2 s, which also works where a file is swapped through a link.

## What is left

- WebSocket's own pings, and fragments that complete no message, don't count against a subject's bytes. They get only their fair turn on the thread.
- The object store's access key is read only at the start.
