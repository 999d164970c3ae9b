# A client that heard only views never left a half-broken path

**Found by** a tester, a model; libraries-6.

**How it showed.** A proxy stopped passing one client's bytes up, while its view changed each second. Its ask was unanswered after 230 s, with a live mirror and no dial.

**Cause.** Each patch ended the library's silence. The gateway looked only for deliveries that weren't confirmed, and asked for a view's confirmation only after 8 KiB.

**Fix.** Each look for such clients also has the next view ask for a confirmation. One that is owed from one look to the next counts as a delivery does. So the client is asked to hand over within a `session_timeout`.

**Not chosen.** A library could ignore views while it waits, as it ignores heartbeats. But that helps no client that only watches, and none that is shipped already.

**Test.** `so_is_one_that_hears_only_views_unless_it_confirms_one_now_and_then`.

**Cost.** One `seen`, and one piece of mail to the actor, every 40 s for each watched channel whose view changes. The protocol is as it was.
