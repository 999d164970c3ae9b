# After a short pause, queries repeated themselves into a collapse

**Found by** a tester, a model; pressure-2.

**How it showed.** With 600 queries a second, one node was stopped for 2 s. From then on players waited up to 10 s, and nodes took over 1 GB.

**The cause.** A query asked again after 10 to 320 ms, even if its last question was unread. An owner searched for each copy at once, in the pass that read it. So late answers made more work.

**The fix.** Each host answers each question, if only to say that it has nothing yet. A question is repeated only after that, or once it may be lost. The node bounds its running queries, and the questions at each owner, and a host searches within its pass's budget. See [the design](../queries-wait-their-turn.md).

**The test.** `a_slow_owner_gets_each_question_once`, in which 300 queries took 4,655 messages in place of 1,050. `a_slow_owner_holds_up_only_the_queries_that_need_it` and `a_question_that_a_broken_link_has_lost_is_asked_again` guard the new rules.

**The cost.** A host without any wanted shard now sends an empty answer. An owner of version 20 sends none, so it is still asked again, after 320 ms.
