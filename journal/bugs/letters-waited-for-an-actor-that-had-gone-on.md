# Letters waited for an actor that had gone on

**What showed.** In the audit's `damage:packs`, one node's letters ran up to 13.6 s after their receiver's objects were back ([finding 68](../audit.md)).

**The cause.** A halted actor dropped letters, and told nobody when it went on. So its writers had only their last resort: a probe every 4 s, and of those a node sends 160 a second, drawn by lot among all
its senders that wait. With half of the objects spoiled that may be thousands. In the simulator, 33 of 100 writers' letters had run 0.2 s after the first. Nobody counted the senders of the audit's run, so it isn't proved that this was all.

| option | verdict |
| --- | --- |
| More resends | Rejected. Their limit is what keeps an overload from feeding itself. |
| Announce the shard's route again | Rejected. All senders to the shard would resend, once for each actor that goes on. |
| **Put the writers into the actor's waiting line** | Chosen. A full mailbox does just that, and calls them back as it has room. |

Now all 100 run within those 0.2 s. The line keeps one small entry for each writer, and no letter. It outlasts each failed try to read the image. A move drops it, but a new route has all writers resend anyway.
