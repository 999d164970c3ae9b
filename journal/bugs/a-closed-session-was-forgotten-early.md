# A client that came back in time lost the last deliveries of a session that had been closed meanwhile

**How it showed.** A tester of the libraries had 20 listeners lose their network, and their rooms broadcast a result and close them. They were back after 110 of their 120 s, and 17 got `expired` and no result.

**The cause.** A closed session is forgotten by the silence of its gateway. But a gateway speaks of a quiet session only every 40 s, so that count could begin so much earlier than the client's absence.

**The fix.** Such a session is kept for half as long again, which is also what an open one gets whose gateway says nothing of the break. One whose client has left, or has expired already, is forgotten as before.

**The test.** The story `a_client_that_returns_in_time_gets_the_last_news_of_a_session_that_was_closed_meanwhile` fails without the fix.

**The cost.** An actor keeps a session that it has closed for 180 s, and not 120.
