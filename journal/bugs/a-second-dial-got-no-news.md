# A connection got no news if an earlier dial of its session had just ended

**How it showed.** In seed 9101723, one of 3,000, a player's channels never went on after a resume. Its pings were answered, so it never dialled again.

**The cause.** A partition claims a session at its hello, so that the control loop knows where the actors' news goes. It gives the claim up at a tick if no connection stands for the session.
Of two connections that had only said hello, the first stood for it. That one was a dial that the client had given up, and ended at once. The claim lapsed before the second one's resume came,
and the loop then dropped all news for it.

**The fix.** A connection claims its session again when it is put in use.

**The test.** `a_connection_gets_its_news_though_an_earlier_one_ended_before_its_resume`, in core's `partitions`.

**Was data lost?** No. The actor kept its deliveries, and the messages had run once.
