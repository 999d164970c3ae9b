# An order came after its command had ended

**Found by** the tester of calls, jobs and imports, a model; services-1.

**How it showed.** A path was cut in the middle of an import's request. The command repeated it and exited with 0. Seconds later the kernel delivered the first request, and about 100 answered calls were undone.

**Cause.** A closed socket goes on sending, and no request had an expiry. Resets, deletions, discards, moves, bans, drains and uncordons had the same fault.

**Fix.** A copy of an order that was obeyed [does nothing](an-import-ran-twice.md), and one that has expired is refused. The expiry goes by the cluster's clock, so the operator's clock may be wrong. A command that lacks an answer ends only once its order has expired.
A ban's write now expects the last lift, so an `unban` voids one that is still on its way to etcd.

**Test.** `no_order_takes_effect_after_its_command_has_ended` keeps the request of each of eight commands, and delivers it afterwards.

**Cost.** Each order asks for a status first. A command without an answer takes 17 s to fail, and an import up to 65 s.

**What is left.** An interrupted command can't wait. A write that etcd has got and not answered can land at any time until the next lift, and the command says so.
