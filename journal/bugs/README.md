# Mended bugs

Each entry says how the bug showed, what caused it, how it was mended, which test shows it and what the fix costs. What is left of a bug is in
its entry, and among the [known issues](../../docs/known-issues.md).

- [A C# client with TLS lost its connection with no fault](monos-pong-met-a-send.md)
- [A barred player's turns made others' views stale](a-barred-players-turns-made-views-stale.md)
- [A client that kept changing its heartbeat interval took its node's memory](changing-heartbeats-took-memory.md)
- [A JSON client that sent a map back turned its key `None` into `Some("null")`](a-key-came-back-as-a-text.md)
- [A JSON mirror took new bytes for a list of steps](a-json-mirror-took-bytes-for-steps.md)
- [A Mono game crashed as it exited after closing its client](a-mono-game-crashed-as-it-exited.md)
- [A room that moved while it waited closed its healthy readers](a-room-moved-while-it-waited.md)
- [A room waited for a dead node in an outage of etcd](a-room-waited-for-a-dead-node.md)
- [A Rust mirror could show lost turns after a rewind](a-rust-mirror-showed-lost-turns.md)
- [A Rust mirror never went on after a view that its type couldn't hold](a-rust-mirror-never-asked-again.md)
- [A Rust mirror stayed stale if its view came back unchanged](a-rust-mirror-stayed-stale.md)
- [A `Blob` in a view froze TypeScript and C# clients](a-blob-froze-its-mirrors.md)
- [A `migrate` ran again under turns that were acknowledged](migrate-ran-again.md)
- [A backlog stopped an actor's timers for good](a-backlog-stopped-timers-for-good.md)
- [A backup in an outage of the store never ended, and blocked drains](backup-in-an-outage.md)
- [A backup lacked a ban, and a list of parked inputs ended without a word](a-backup-lacked-bans.md)
- [A backup named the format of the command that took it](a-backup-named-the-commands-format.md)
- [A backup warned of only ten halted actors for each node](a-backup-hid-halted-actors.md)
- [A backup went into a folder that had other things](a-backup-went-among-other-things.md)
- [A bar held only once the directory had it](bars-waited-for-the-directory.md)
- [A bar on the player who had started a job fails it at other actors](a-players-bar-failed-a-job.md)
- [A barred player could stop the clock of each room that it opened](a-barred-player-stopped-new-clocks.md)
- [A blanking's late upload undid an operator's repair](a-late-blanking-undid-a-repair.md)
- [A bucket that was swapped for a copy was used for 30 s](a-swapped-bucket-was-used.md)
- [A busy log never replaced a replica that it couldn't reach](a-busy-log-kept-a-silent-replica.md)
- [A busy node could take a client for away that had answered its ping](a-pong-was-read-and-not-heard.md)
- [A call that had run got 429](a-call-that-had-run-got-429.md)
- [A call that never ran used up its key](a-call-that-never-ran-used-up-its-key.md)
- [A call with a key ran after its final failure](a-call-ran-after-its-final-failure.md)
- [A call's response was cut off](a-calls-response-was-cut-off.md)
- [A cancel counted nobody, though nearly all had the message](a-cancel-counted-nobody.md)
- [A cancel said that nobody had the job's message](a-cancel-said-that-nobody-had-the-job.md)
- [A catch-all variant hid a lost field](another-variant-answered-a-trial.md)
- [A chain of large links overflowed the stack](large-links.md)
- [A changed handler replayed the turns of the old one](a-changed-handler-replayed-old-turns.md)
- [A check passed elements that had become another type](a-check-passed-elements-of-another-type.md)
- [A chosen body could pass for the repeat of another call](a-chosen-body-got-anothers-answer.md)
- [A client behind a narrow link was taken for away after its actor's move](away-behind-a-narrow-link-after-a-move.md)
- [A client couldn't leave while a late answer was open](a-client-could-not-leave-an-open-ask.md)
- [A client heard of a move that was taken back](a-socket-that-stayed-was-said-to-move.md)
- [A client on the target's own machine held a drain up](a-client-on-the-targets-machine-held-a-drain-up.md)
- [A client that came back in time lost the last deliveries of a session that had been closed meanwhile](a-closed-session-was-forgotten-early.md)
- [A client that came back with a narrower token kept its seat](a-narrowed-token-kept-a-seat.md)
- [A client that had gone stayed present for up to a minute](the-end-of-a-connection-went-unheard.md)
- [A client that heard only views never left a half-broken path](a-watcher-stayed-on-a-half-broken-path.md)
- [A client that heard pushes stayed on a stalled path](a-client-that-heard-pushes-stayed-on-a-stalled-path.md)
- [A client that never left was told `left`](a-client-that-stayed-was-told-left.md)
- [A client that read everything was closed as too slow for a burst of asks](a-burst-of-asks-was-too-slow.md)
- [A client that read little for 90 s was reset](an-unread-client-was-reset.md)
- [A client that timed its reading was never to blame](timed-reading-earned-excuses.md)
- [A client that was ahead of its actor was called malformed](a-client-was-ahead-of-its-actor.md)
- [A client was closed as too slow after a slow handover](closed-after-a-slow-handover.md)
- [A client was closed as too slow in a slow handover](closed-in-a-slow-handover.md)
- [A client was closed for answers that it had no time to confirm](answers-came-too-fast-to-confirm.md)
- [A client was closed for confirmations that its node hadn't read, or that it had had no time for](closed-for-unread-confirmations.md)
- [A client was taken for away because its socket moved while it handed over](a-moved-socket-forgot-its-handover.md)
- [A client was taken for away while its attach waited in late mail](away-behind-late-mail.md)
- [A client was taken for away while its new node was cut from its actor's](away-behind-a-cut.md)
- [A client was taken for away while its node's mail waited for credit](away-behind-a-narrow-link.md)
- [A client was taken for away while its packets waited at the source of its door](away-while-a-door-moved.md)
- [A client whose socket waited at a hold point was taken for away](away-at-a-hold-point.md)
- [A cloned machine evicted the running node](clone-takes-the-name.md)
- [A close gave up on a backlog that was running](a-close-gave-up-on-a-backlog.md)
- [A closed session could miss the last broadcast of a key](last-keyed-broadcast.md)
- [A cluster that didn't know the time was called settled](a-cluster-without-the-time-was-settled.md)
- [A cluster's own build couldn't restore a backup that was taken beside a canary](a-canary-raised-a-backups-version.md)
- [A connection got no news if an earlier dial of its session had just ended](a-second-dial-got-no-news.md)
- [A connection without a hello made a short drain late](a-stranger-made-a-short-drain-late.md)
- [A coordinator with an old view called a recovered log lost](a-stale-coordinator-called-a-log-lost.md)
- [A copy of a data folder took the bookmark of its running original, and was later trusted](a-copy-took-its-originals-bookmark.md)
- [A copy of a join waited in the mailbox until its actor had forgotten the first](a-join-waited-in-the-mailbox-until-it-was-forgotten.md)
- [A crash just after `accept-store` lost awake actors](a-crash-after-accept-store-lost-awake-actors.md)
- [A crash was taken for a drain, so absences came late](a-crash-was-taken-for-a-drain.md)
- [A dead node's actors waited for a coordinator whose view was stale](a-coordinator-missed-the-death.md)
- [A dead node's listeners were closed as too slow](a-dead-nodes-listeners-were-closed.md)
- [A dead node's shard never opened if its target lost the directory just as it claimed](a-recovered-shard-was-claimed-unheard.md)
- [A deep body held up other players' letters](a-deep-body-in-a-letter.md)
- [A deep state was acknowledged, and its load ended the node](a-tuple-hid-a-large-link.md)
- [A delete that got 404 counted as done](a-delete-that-got-404-counted-as-done.md)
- [A deletion whose `on_delete` hangs leaves its quarantine](a-hung-deletion-leaves-its-quarantine.md)
- [A delivery that took over 5 s to download never arrived](long-downloads.md)
- [A delta took quadratic time when a state shrank](shrinking-state.md)
- [A delta was applied to another state than it was made from](a-delta-met-another-state.md)
- [A dependency's feature of `serde_json` turned numbers into objects](a-feature-turned-numbers-into-objects.md)
- [A detour had no back-pressure](a-detour-had-no-back-pressure.md)
- [A dial to a silent seat held a resume up](a-dial-to-a-silent-seat-held-a-resume-up.md)
- [A discarded visit made a connected client look away](attach-in-a-discarded-visit.md)
- [A disk that lacked its newest file passed for sound](a-disk-lacked-its-newest-file.md)
- [A door refused most floats from 2^55 to 2^64 that JavaScript writes](a-door-refused-large-floats.md)
- [A door stayed dark if its target died while the cloud assigned its address](a-late-hook-darkened-a-door.md)
- [A door stayed dead if its source died while its target lacked the directory](dark-door.md)
- [A door's target hung up on large downloads, and the drain said "safe"](a-doors-target-hung-up-on-downloads.md)
- [A download that a proxy had buffered cost a reconnect](a-proxy-hid-a-download.md)
- [A drain closed clients that had just logged in, and said "safe"](a-door-left-a-new-login-behind.md)
- [A drain failed the logins of far players](a-drain-failed-far-logins.md)
- [A drain never ended if every target was slow to claim](slow-target-never-claims.md)
- [A drain offered its shards to the same two refusing nodes for ever](same-refusing-nodes.md)
- [A drain said "safe" while a log had two replicas](safe-with-two-replicas.md)
- [A drain spread its clients unevenly](uneven-handovers.md)
- [A drain that waited for a backup blamed its moves, or another node's links](a-drain-did-not-name-a-backup.md)
- [A drain that waited for another node's steady drain was called stuck](a-drain-behind-a-draining-writer-was-called-stuck.md)
- [A drain took a slow caller for silent](a-drain-took-a-slow-caller-for-silent.md)
- [A drain waited for a writer that had one possible replica left](a-drain-waited-for-a-writer.md)
- [A drain waited for ever, though a node that had emptied itself could have taken its replicas](a-drain-waited-beside-an-emptied-node.md)
- [A drain waited for the hung disk of another node](a-backfill-waited-for-its-own-disk.md)
- [A drain waited without a word for a target that had lost the directory](unsettled-move.md)
- [A drained node kept deleted actors' tags in the store](a-drained-node-kept-tags.md)
- [A draining node reset a login that had just connected](a-closing-entrance-reset-a-login.md)
- [A few accounts held up every large message on a node](stalled-uploads.md)
- [A firewall that blocked only the tunnel shut players out](a-blocked-tunnel-shut-players-out.md)
- [A first time was taken from one clock or a tie, and leapt later](a-first-time-leapt-later.md)
- [A flood on the admin port failed health checks, and cut the node from the directory](flood-on-the-admin-port.md)
- [A forwarder exited as safe while nobody else carried the address](a-holder-left-the-address-to-nobody.md)
- [A forwarder that had no nodes took the address from a living cluster](a-forwarder-without-nodes-took-the-address.md)
- [A forwarder that restarted while etcd was lost blocked the directory's recovery](a-forwarder-founded-a-directory.md)
- [A game that seeded its dice lost timers and results](seeded-dice.md)
- [A game with an alias on a variant was refused once it was ported](an-alias-refused-a-port.md)
- [A half-written object outlasted the erasure of its actors](a-draft-outlasted-its-erasure.md)
- [A halted actor kept the letter that was to be discarded](a-halted-actor-kept-a-discarded-letter.md)
- [A halted actor refused a join that it had admitted](a-halt-refused-an-admitted-join.md)
- [A handover looked like a drop once its drain was cancelled](cancelled-handover-looked-like-a-drop.md)
- [A handover went back to an older token, and stayed there](a-handover-went-back-to-an-older-token.md)
- [A hello that waited for a provider's key was lost if its socket moved](hello-lost-in-a-move.md)
- [A job missed actors, and once exited with 0](a-job-missed-actors.md)
- [A job stood still while two nodes had lost only each other](a-job-stands-still-across-a-cut.md)
- [A job that was to begin now skipped its first run](a-job-skipped-its-first-run.md)
- [A job's first run lost its offset, and an import took 13 for a year](a-jobs-time-lost-its-offset.md)
- [A join that had been admitted was reported as denied](an-admitted-join-was-denied.md)
- [A join that waited stayed young, and ran `on_join` again](a-waiting-join-stayed-young.md)
- [A join that was refused was admitted all the same](a-refused-join-was-admitted.md)
- [A join took the place of an open channel in a resume](a-join-took-a-resumes-place.md)
- [A join was called refused by those who couldn't know](a-join-in-doubt-was-called-refused.md)
- [A join was put off until its token had expired, and was denied](a-join-was-put-off-until-its-token-expired.md)
- [A jump of the clocks fired timers early for some seconds after a move or a recovery](timers-early-after-a-move.md)
- [A key file that was missing or half written ended every session](half-written-key-file-ended-sessions.md)
- [A large call with a bad token got no 401](a-large-call-got-no-401.md)
- [A large folder stopped garbage collection for good](large-folder.md)
- [A late copy of a join ran `on_join` again, after `on_leave`](a-late-join-was-admitted-again.md)
- [A late copy of a letter ran again](a-late-copy-of-a-letter-ran-again.md)
- [A late manifest ruined a backup that had succeeded](late-manifest.md)
- [A later build dropped the fields of letters and timers](a-later-build-dropped-fields.md)
- [A letter came back to the handler of another type](a-letter-came-back-to-a-namesake.md)
- [A letter overtook the answer that its turn had given before it](an-answer-was-overtaken.md)
- [A letter ran twice after a long move](letter-waits-at-target.md)
- [A letter that may have run went back as one that never had](a-letter-that-may-have-run-went-back.md)
- [A letter that waited for room was refunded to the next life](a-waiting-letter-reached-the-next-life.md)
- [A library fetched no new token when its resume was denied](no-new-token-after-a-denied-hello.md)
- [A library resumed late if it asked a node that lacked the directory](late-resume.md)
- [A library that read a burst on many channels was taken for away](bursts-on-many-channels-looked-like-absence.md)
- [A line that was cut inside an emoji closed a plain client's connection](a-cut-emoji-closed-a-connection.md)
- [A link broke if its receiver left it unread for 2 s](an-unread-link-broke.md)
- [A list that wasn't read came back in its default's order](an-unread-list-lost-its-order.md)
- [A listing that failed passed for an empty one](a-failed-listing-passed-for-an-empty-one.md)
- [A listing that lagged hid that disks had gone back](a-lagging-listing-hid-old-disks.md)
- [A listing that merely took long was called an outage of the store](a-long-listing-was-called-an-outage.md)
- [A little queued output excused all that a player had left unconfirmed](queued-output-excused-a-hoarder.md)
- [A load had no more time than its save](a-load-had-no-more-time-than-its-save.md)
- [A load, a `migrate` or a drop that aborts ended node after node](bad-states-ended-node-after-node.md)
- [A loading screen used up a fetch's time](a-loading-screen-used-up-a-fetchs-time.md)
- [A log stayed untrimmed for a restarted replica that its writer couldn't reach](a-restarted-replica-kept-a-log-untrimmed.md)
- [A long outage of the directory stopped every actor](outage-of-the-directory-stops-turns.md)
- [A lost field hid behind one that another element gained](a-lost-field-hid-behind-a-gained-one.md)
- [A measure of the process handed out room that was promised](a-measure-handed-out-promised-room.md)
- [A missed handover never ended](a-missed-handover-never-ended.md)
- [A mob that hung several handlers stalled everybody](a-mob-stalled-all-workers.md)
- [A move and a short gap looked like a drop](a-move-and-a-short-gap-looked-like-a-drop.md)
- [A move closed clients that had read everything, and reported quiet ones as away](restored-sessions.md)
- [A move puts off the absence of a client that was getting much](a-move-puts-off-a-busy-clients-absence.md)
- [A move ran a long turn on two nodes at once](turn-given-up.md)
- [A move repeated quick effects](a-move-repeated-effects.md)
- [A move that was undone lost an effect's result, and a death didn't end the wait for one](an-undone-move-lost-an-effects-result.md)
- [A namesake that got a name of its own was refunded after all](a-renamed-namesake-was-refunded-after-all.md)
- [A new letter that creates its receiver went back in a roll](a-new-creating-letter-went-back-in-a-roll.md)
- [A new node took the empty etcd, and `decant directory recover` refused](a-newcomer-took-the-empty-etcd.md)
- [A node closed clients that read steadily](steady-readers-were-closed.md)
- [A node closed clients whose large messages it had itself left unread](unread-senders-were-closed.md)
- [A node hung up on clients that read JSON steadily](json-readers-were-hung-up.md)
- [A node in a container lost an early SIGTERM, and a forwarder outlived one](a-process-missed-its-sigterm.md)
- [A node on a copy of the store keeps the directory's mark there](marks-go-to-a-copy-of-the-store.md)
- [A node on another store said that it was safe, and came back](a-node-on-another-store-said-safe.md)
- [A node said that it had saved all while its log still held a shard](all-saved-was-said-too-early.md)
- [A node stayed with a member of etcd that lagged](lagging-etcd-member.md)
- [A node that alone lacked the directory stopped for good once its two replicas had restarted](a-writer-without-the-directory-kept-dead-replicas.md)
- [A node that died just after it had been slow was given up late](a-slow-node-was-given-up-late.md)
- [A node that had been declared dead took connected clients for away](away-at-a-node-that-was-declared-dead.md)
- [A node that lost its large packets got a door back after each death](a-wrong-mtu-got-doors-back.md)
- [A node that restarted itself could die of SIGPIPE](sigpipe-in-a-restart.md)
- [A node that started with a wrong clock ignored bars, and refused passes](a-wrong-clock-judged-bars-for-good.md)
- [A node that waited for the founding needed etcd to stop](an-unfounded-node-needed-etcd-to-stop.md)
- [A node that was "safe to switch off" took actors and replicas again](drained-node-comes-back.md)
- [A node that was late took in more chat than it counted](a-late-pass-took-in-too-much-chat.md)
- [A node that was paused while all nodes stopped rewound its real-time actors](a-pause-used-up-the-wait-for-saves.md)
- [A node that was safe to switch off drained again](a-safe-node-drained-again.md)
- [A node that was short of CPU time reported a silent player late](a-starved-node-noticed-silence-late.md)
- [A node that was starting passed for an empty cluster](a-starting-node-passed-for-an-empty-cluster.md)
- [A node that was suspended answered a query from its old index](a-suspended-node-answered-a-query.md)
- [A node that would come back was listed as drained](a-node-that-would-come-back-was-listed-as-drained.md)
- [A node tried only once to save its memory of the directory](memory-saved-only-once.md)
- [A node whose checkpoints couldn't be uploaded was never called sick](failing-uploads-were-no-sickness.md)
- [A node whose log wasn't read hung at its restart](an-unread-log-kept-a-node-from-ending.md)
- [A node whose own disk hung kept its whole log in memory](hung-disk-fills-the-memory.md)
- [A node with a failed disk was safe to switch off, and active after a reboot](a-failed-disk-forgot-its-cordon.md)
- [A node without the directory found no detour after all others had restarted](a-detour-only-through-the-listed.md)
- [A node without the directory never found an actor that had left a drained node](lookups-in-a-cut.md)
- [A node without the directory never proved its store](a-node-without-the-directory-stayed-unproven.md)
- [A node without the store and etcd kept its stopped actors](a-stranded-node-kept-its-actors.md)
- [A node's first backtrace took 40 MB for good](a-backtrace-took-40-mb.md)
- [A node's view stood still if etcd answered reads and refused its watches](a-refused-watch-froze-the-view.md)
- [A page that was reloaded in mid-play left no channel](a-reloaded-page-left-no-channel.md)
- [A panic's words reached a player with the fifth ask](a-panics-words-came-with-the-fifth-ask.md)
- [A parked answer held up its sender's letters](a-parked-answer-held-up-letters.md)
- [A passing fault at the start ended a node for good](a-passing-fault-at-the-start-ended-a-node.md)
- [A pattern reached another user's rooms](a-pattern-reached-another-users-rooms.md)
- [A pause of two machines in three or four put timers off](a-pause-of-several-machines-put-timers-off.md)
- [A peer's uptime could end a node](an-uptime-overflowed.md)
- [A permit stayed behind a moved upload](a-permit-stayed-behind-a-moved-upload.md)
- [A player could multiply its rate by the number of gateways](rates-were-per-gateway.md)
- [A player got 600 sessions where 256 are allowed](joins-outran-the-count-of-sessions.md)
- [A player was closed for asking for more at once than is kept for it](a-player-asked-for-more-than-is-kept.md)
- [A player who hung up escaped its rate of answers](hang-ups-escaped-the-rate-of-answers.md)
- [A player who sent faster than its rate of bytes was closed as too slow](closed-behind-the-rate-of-bytes.md)
- [A player who went on to the next match lost the answers and pushes of the last](a-narrower-resume-lost-its-answers.md)
- [A player whose token had expired lost the last deliveries of a sleeper](a-sleeper-kept-its-last-deliveries.md)
- [A player's choice of a key spoiled every JSON mirror](a-key-was-spelled-by-its-neighbours.md)
- [A player's hung turns were counted for each node](hung-turns-counted-for-each-node.md)
- [A player's message counted as a save or a join](a-player-chose-a-metrics-label.md)
- [A port that couldn't read its times was admitted](a-port-could-not-read-its-times.md)
- [A proxy hid a plain client's download](a-proxy-hid-a-plain-clients-download.md)
- [A query by HTTP needed a sleeping actor, and hung while the store was down](a-query-by-http-needed-a-sleeper.md)
- [A query mixed two builds' tags, and called itself complete](a-query-mixed-two-builds-tags.md)
- [A query showed a real-time actor as it was before its last save](a-query-missed-a-fallback.md)
- [A query showed the tags of a migrated state that was never saved](a-query-showed-an-unsaved-migration.md)
- [A query took any number for a cursor, and dropped one of two equal names](a-query-took-bad-input.md)
- [A reader was closed, and lost pushes, because its node stayed slow](a-slow-node-still-cost-pushes.md)
- [A real-time actor was rewound for ever by an effect's result](a-slow-result-rewound-for-ever.md)
- [A rebuilt or restored directory could be an old one](an-old-directory-passed-for-the-newest.md)
- [A recovery fell to a node that was cut off](a-recovery-fell-to-a-node-that-was-cut-off.md)
- [A recovery gave actors to a node that had just lost the object store](recovery-to-a-node-without-the-store.md)
- [A recovery held a whole log in memory, and ended every node in turn](a-recovery-held-a-whole-log.md)
- [A recovery ignored the one sound replica](last-replica-is-ignored.md)
- [A recovery never ended if one actor's turns took over 10 s to log](long-tail-is-never-recovered.md)
- [A recovery waited for ever for the last node of the dead one's build](a-recovery-waited-for-the-last-of-a-build.md)
- [A refused caller got a reset in a drain, and not its 403](a-refused-caller-got-a-reset-in-a-drain.md)
- [A release could change an `Opaque` unnoticed](an-opaque-took-a-variant-for-another.md)
- [A release that added tags ignored the budget](a-release-that-added-tags-ignored-the-budget.md)
- [A release that dropped a kind hung its roll](a-dropped-kind-hung-its-roll.md)
- [A removed replica counted as alive](a-removed-replica-counted-as-alive.md)
- [A renewal behind thousands of waiting joins got its node declared dead](waiting-joins-stopped-a-node.md)
- [A renewal overtook the messages in a connection's overflow](a-renewal-overtook-the-overflow.md)
- [A renewal that covered other actors dropped the answers of asks that had run](a-renewal-dropped-answers.md)
- [A renewal that the door couldn't check was not sent again](an-unchecked-renewal-was-not-repeated.md)
- [A replay in quarantine left out every turn](a-replay-in-quarantine-left-out-every-turn.md)
- [A replayed actor that ended and started anew in one visit lost its new state](a-new-life-lost-its-state.md)
- [A reply's change wasn't checked when an actor first asked for it](a-reply-changed-when-it-was-first-asked.md)
- [A reset left a halted actor's effects unfinished](a-reset-left-effects-unfinished.md)
- [A restore copied into a folder that was unmounted](restore-into-an-unmounted-folder.md)
- [A restore hid parked inputs, and an order for all stopped early](a-restore-hid-parked-inputs.md)
- [A restore kept one bad read of a sound backup](bad-read-in-a-restore.md)
- [A restore put the whole cluster's tags on one node](a-restore-put-all-tags-on-one-node.md)
- [A restore reset its actor for a minute, and then said "refused"](a-restore-reset-its-actor-for-a-minute.md)
- [A restore that had worked was called refused](a-restore-that-had-worked-was-called-refused.md)
- [A restore that was begun anew restored the first backup](restore-from-another-backup.md)
- [A restored sleeper made the cluster's clock leap](a-restored-sleeper-made-the-clock-leap.md)
- [A resume gave another state than was shown](a-resume-gave-another-state-than-was-shown.md)
- [A resume with an expired token ended the session, or took 45 s](a-spare-on-trial-ended-the-session.md)
- [A resume with false numbers stopped everybody's large messages](false-numbers-in-a-resume.md)
- [A roll from one replica to three never settled](roll-to-more-replicas.md)
- [A roll lost its cluster if the nodes came back at new addresses](a-roll-lost-its-cluster.md)
- [A roll overlooked the problem of a node that had just joined](a-roll-overlooked-a-newcomers-problem.md)
- [A roll that changed the length of sweeps expired absent clients' sessions early](a-roll-of-settings-expired-sessions.md)
- [A salvage knew nothing of a shard that a dead target would hand back](a-salvage-missed-a-shard-in-mid-move.md)
- [A salvage named a tenth of the actors that lost turns](a-salvage-named-a-tenth-of-its-loss.md)
- [A salvage preferred a checkpoint from before a drain to a whole replica](a-salvage-took-a-checkpoint-from-before-a-drain.md)
- [A save that hung after two messages was nobody's](a-shared-save-was-nobodys.md)
- [A seat's URL was a private address, or that of the actor's old node](a-seats-url-was-wrong.md)
- [A second `await` left the game's thread](a-second-await-left-the-games-thread.md)
- [A second account lifted the limit on what timers deliver](a-second-account-lifted-the-rate-of-timers.md)
- [A second hang rewound a match, and held up drains](a-second-hang-rewound-a-match.md)
- [A second join under the same number was told that messages had run which never did](a-second-join-got-old-acknowledgements.md)
- [A send was told that the client had left a channel which the actor had ended](a-send-was-told-that-it-had-left.md)
- [A session kept the rights of a token that no longer held it](rights-outlasted-their-token.md)
- [A session that a turn had closed got what the turn sent afterwards](a-closed-session-heard-more.md)
- [A set merged the elements of a list](a-set-merged-the-elements-of-a-list.md)
- [A shard stayed fenced through an outage, though its source reached its target](forgotten-renunciation.md)
- [A shard stayed fenced while only its source lacked the directory](a-source-alone-lacked-the-directory.md)
- [A shard waits if its target dies at its claim while the directory is out](target-dies-in-an-outage.md)
- [A shared check that hung or aborted halted its room, and barred nobody](a-shared-check-blamed-nobody.md)
- [A short cut slowed the next failover, and a restart hid a death from a probe](a-short-cut-slowed-the-next-failover.md)
- [A short disk kept real-time actors unsaved, and let an import land late](saves-and-orders-waited-for-the-store.md)
- [A sick node that was needed began and stopped emptying several times a second](a-sick-node-flapped.md)
- [A silent name server still stopped logins, new nodes and backups](a-silent-name-server-stopped-logins-and-starts.md)
- [A simulated slow link became 6% slower](a-slow-link-became-slower.md)
- [A sleeper whose `tags` hung kept its batch from new tags](one-hung-sleeper-kept-others-untagged.md)
- [A sleeper woke in step with the collector, for ever](a-sleeper-woke-in-step-with-the-collector.md)
- [A slow client never got the last keys](a-slow-client-never-got-the-last-keys.md)
- [A slow client was closed because it hardly used its credit](unused-credit-closed-slow-clients.md)
- [A slow node filled a whole actor, and its clients were closed for that](a-slow-node-filled-an-actor.md)
- [A slow node kept one without the store from emptying itself](one-place-for-two-sick-nodes.md)
- [A slow replica counted as unreadable, and a salvage then discarded a sound log](slow-replica-counts-as-lost.md)
- [A slow restore used up the time in which an actor is careful](a-slow-restore-used-up-the-careful-time.md)
- [A slow target kept a shard fenced without limit](endless-fence.md)
- [A slow turn put a real-time actor's save off](a-slow-turn-put-a-save-off.md)
- [A socket that moved to a later build went dead](a-moved-socket-was-misread-by-a-later-build.md)
- [A socket's move began its client's silence anew](silence-begins-anew.md)
- [A spare element of a retired list hid another's loss](a-spare-element-hid-a-loss.md)
- [A stalled proxy kept a client, or had its join admitted again](a-stalled-proxy-kept-a-connection.md)
- [A starved node couldn't make its links again, and was declared dead](a-starved-node-could-not-link-again.md)
- [A starved node drops the packets of a moving door](a-starved-door-drops-packets.md)
- [A starved node kept its doors, and took idle targets for silent](a-starved-node-kept-its-doors.md)
- [A starved node took detours, and drowned in mail that was sent again](a-starved-node-took-detours.md)
- [A state was acknowledged, and then the same build couldn't load it](a-build-refused-its-own-state.md)
- [A stop of all nodes saved nothing if etcd stopped too](stop-with-etcd.md)
- [A stop of all nodes took a real-time actor back](a-stop-gave-up-on-a-long-turn.md)
- [A store that needed over 3 s was down for good](a-slow-store-was-down-for-good.md)
- [A test waited in vain for a node to save its memory](test-of-saved-memories.md)
- [A test's kill didn't wait for the drain that it was to follow](a-kill-did-not-follow-its-drain.md)
- [A tick that a build couldn't read stopped without a word](a-tick-stopped-without-a-word.md)
- [A timer of sixty firings a second ran fast](a-repeating-timer-ran-fast.md)
- [A timer that was set just after a pause fired early by its length](a-timer-was-set-by-the-time-before-a-pause.md)
- [A timer was early on neighbours whose clocks were under a second ahead](a-timer-was-early-by-under-a-second.md)
- [A timer was late if its actor changed nodes and ran while all clocks were set back](a-timer-lost-its-actors-idle-time.md)
- [A token in a hello escaped a renewal's checks](a-token-in-a-hello-escaped-the-checks.md)
- [A token overtook a join that was asked for again](a-token-overtook-a-join-that-was-asked-for-again.md)
- [A token that expired behind earlier messages closed a sound channel, and the actor didn't hear of it](a-token-expired-in-line.md)
- [A token that no node could check kept a library from resuming](an-unchecked-token-blocked-a-resume.md)
- [A token that the door had refused ended the session in the next drain](refused-token-ended-the-session.md)
- [A token whose `exp` had a fraction was refused](an-expiry-with-a-fraction.md)
- [A token without `backend` blocked a call that only a backend may make](a-lesser-token-blocked-a-backends-call.md)
- [A token's claims reached an actor that it didn't cover](claims-reached-an-actor-beyond-their-token.md)
- [A trade of the manual paid one side, and stranded the other's goods](a-trade-paid-one-side.md)
- [A try ran after its repeat had got 404](a-try-ran-after-its-repeat-had-failed.md)
- [A turn that was killed for its memory ended each node that ran it](killed-for-memory.md)
- [A variant called `EOF` spoiled the C++ header](a-macro-spoiled-the-cpp-header.md)
- [A view showed a migrated state that was never saved](a-view-showed-a-state-that-was-never-saved.md)
- [A writer without the directory was offered replicas only if two other nodes were active](a-writer-without-the-directory-was-offered-too-little.md)
- [A wrong read was written over the only sound copy of an object](a-wrong-read-was-written-over-its-object.md)
- [Aborts in saves, loads and replays never came to an end](aborts-in-saves-never-ended.md)
- [Actors fell asleep on objects that their node knew to be lost](actors-slept-on-a-stale-store.md)
- [Actors that had waited kept a shard each](actors-that-had-waited-kept-their-shards.md)
- [Actors wait for an operator if one machine is gone and another reboots](one-lost-machine-and-a-reboot.md)
- [Actors waited though the build that reads them ran](a-lower-version-read-more.md)
- [After `accept-store`, status named none of the lost sleepers](status-named-no-lost-sleeper.md)
- [After a ban, a close said that messages had never run, and they had](a-ban-said-that-messages-never-ran.md)
- [After a lift, an actor's effects still waited behind the one that had hung](a-lift-left-effects-waiting.md)
- [After a migration that milder rules had admitted, a state couldn't gain a field](an-old-migration-refused-a-new-field.md)
- [After a move, early clients were taken for away](early-clients-looked-away-after-a-move.md)
- [After a salvage, a call with a key ran twice](a-keyed-call-ran-twice-after-a-salvage.md)
- [After a salvage, a call with a key ran again under the other sort of token](a-call-ran-twice-under-two-tokens.md)
- [After a salvage a job can wait for ever, or count an actor twice](a-job-waits-for-ever-after-a-salvage.md)
- [After a salvage, a job ran twice](a-job-ran-twice-after-a-salvage.md)
- [After a salvage, a repeating job never ran again](a-job-never-ran-again-after-a-salvage.md)
- [After a salvage, letters of turns that weren't lost ran twice](salvage-repeats-letters.md)
- [After a short pause, queries repeated themselves into a collapse](queries-repeated-themselves-into-a-collapse.md)
- [After a step of the cluster's clock, a call with a key ran twice](a-step-of-the-clock-dropped-receipts.md)
- [After one failed shared check, a hot replayed room fell behind for good](a-room-stayed-careful.md)
- [After the upgrade, one machine's former clock set the cluster's](an-old-actors-time-set-the-clusters-clock.md)
- [All nodes exited with 0, though a crashed run's log was still needed](a-stop-left-a-dead-log-behind.md)
- [An RSA key had one name as PEM and another as JWK](a-key-had-two-names.md)
- [An abandoned turn was in no figure](an-abandoned-turn-was-in-no-figure.md)
- [An absence rewound its actor at every sweep](an-absence-rewound-at-every-sweep.md)
- [An actor stayed held after it had closed the client that held it](a-hold-outlasted-its-client.md)
- [An actor stayed held for a plain client that had hung up](a-hold-waited-for-a-client-that-had-hung-up.md)
- [An actor that had moved away kept its room for mail at the source](a-departed-actor-kept-room-for-mail.md)
- [An actor that waited for room hid its whole shard from every query](one-actor-hid-its-shard.md)
- [An actor that was deleted for good was listed again](a-deleted-actor-was-listed-again.md)
- [An actor that went on took channels for open that were closed as halted](a-halt-left-ghosts.md)
- [An actor took a client for away because its old node was gone](away-for-an-old-node.md)
- [An actor took a client for away whose new node had asked to join](an-absence-overtook-a-join.md)
- [An actor's next life kept its deleted data](a-next-life-kept-deleted-data.md)
- [An admitted build couldn't read a variant that had gained a field](a-variant-could-not-gain-a-field.md)
- [An answer for a deleted actor ran in the next one at its address](answers-reached-the-next-life.md)
- [An ask among pushes hid that it had run](an-ask-among-pushes-hid-that-it-had-run.md)
- [An ask that had run got the error of one that never did](an-ask-that-ran-got-its-channels-error.md)
- [An ask was answered twice after a salvage](an-ask-was-answered-twice-after-a-salvage.md)
- [An earlier build rounded the numbers of a later one](an-earlier-build-rounded-numbers.md)
- [An early Ctrl-C spoiled a folder of `--dev --data` for good](half-a-set-of-credentials.md)
- [An effect that kept panicking stayed behind on each node](effects-stay-behind.md)
- [An effect's result of over 4 MiB was thrown away](large-result.md)
- [An empty continuation token made a listing endless](an-empty-token-made-a-listing-endless.md)
- [An end dropped what waited for room](an-end-dropped-what-waited-for-room.md)
- [An etcd whose writes took over 0.7 s counted as down](slow-etcd.md)
- [An excuse for unread confirmations had no end](an-excuse-for-unread-confirmations-had-no-end.md)
- [An expired token brought a lost right back](an-expired-token-brought-a-right-back.md)
- [An expired token ended a live session](an-expired-token-ended-a-live-session.md)
- [An expired token kept its connection for good, and held a drain up](a-put-off-join-kept-a-trial-going.md)
- [An expired token locked its owner out](an-expired-token-locked-its-owner-out.md)
- [An export lost a NaN's sign](an-export-lost-a-nans-sign.md)
- [An export or an import couldn't finish over a modest link](an-export-could-not-finish-over-a-modest-link.md)
- [An idle holder can't leave if no forwarder's packet reaches the front](an-idle-holder-cannot-leave.md)
- [An import didn't check timers](an-import-did-not-check-timers.md)
- [An import exited with 0 though it left its actor alone](an-import-exited-with-0-though-it-left-its-actor-alone.md)
- [An import never ended if one line's actor had a lost object](an-import-never-got-past-a-lost-actor.md)
- [An import ran a `migrate` that was closed](an-import-ran-a-closed-migration.md)
- [An import ran twice, and undid answered turns](an-import-ran-twice.md)
- [An import refused `0.1`, and ordinary dates](an-import-refused-ordinary-values.md)
- [An import whose outcome was in doubt exited with 7](an-import-in-doubt-exited-with-7.md)
- [An imported tick lost its beat](an-imported-tick-lost-its-beat.md)
- [An interrupted `directory recover` couldn't be run again](an-interrupted-recovery-could-not-be-repeated.md)
- [An object's passing errors undid a deletion for good](passing-errors-undid-a-deletion.md)
- [An old build read `None` as a value](an-old-build-read-none-as-a-value.md)
- [An old build respelled a text in an answer](an-old-build-respelled-an-answer.md)
- [An old refusal closed a join that had been repeated](an-old-refusal-closed-a-repeated-join.md)
- [An operator was shown turns that a crash took back](unsaved-turns-were-shown.md)
- [An order about parked letters was forgotten in a crash](an-order-about-parked-letters-was-forgotten.md)
- [An order came after its command had ended](an-order-came-after-its-command-had-ended.md)
- [An order outlives its command if all machines pause](an-order-outlives-a-pause-of-all-machines.md)
- [An order to interrupt a shard was lost with its node](interruption-is-lost.md)
- [An order to retry parked letters was forgotten, or ran more than it named](an-order-to-retry-was-forgotten.md)
- [An untagged variant came back as an earlier one that looks the same](untagged-variants-that-look-alike.md)
- [An upgrade stranded data that only 0.1.0 could finish](an-upgrade-stranded-the-old-release.md)
- [An upload that was damaged on its way was taken as saved](damaged-upload.md)
- [Answers that later turns gave escaped a player's rate](late-answers-escaped-the-rate.md)
- [Answers that waited for room piled up, and halted their actor](waiting-answers-piled-up.md)
- [Answers that were read stayed in the image](read-answers-stayed-in-the-image.md)
- [Answers to calls were cut off behind their 200](a-calls-answer-was-priced-as-binary.md)
- [Any unusable file blocked the revocation of a leaked key](revocation-blocked-by-other-files.md)
- [Asks beyond the window waited for ever](asks-beyond-the-window-waited-for-ever.md)
- [Banning a player set off the timers that its bar had held up](a-ban-ended-a-bar.md)
- [Bans went by the raw clock of the node that was asked](bans-went-by-a-raw-clock.md)
- [Behind HAProxy, a caller stopped repeating too soon](a-caller-behind-a-proxy-stopped-too-soon.md)
- [Behind HAProxy, two things kept everybody out](balancer-kept-everybody-out.md)
- [C# changed some values without a word](csharp-changed-values-without-a-word.md)
- [C# couldn't read an answer that was over 512 levels deep](csharp-refused-a-deep-answer.md)
- [C# didn't look inside `Ok` for a dictionary](a-dictionary-kept-its-ok.md)
- [C# merged the elements of a set, and TypeScript the keys of a map](libraries-merged-elements-and-keys.md)
- [C# refused a collection of the game's own for its `IsReadOnly`](a-read-only-collection-was-refused.md)
- [C++ gave a close, a failure and the order of events another meaning](cpp-restated-the-clients-rules.md)
- [Calls ignored the limit on a player's new actors](calls-ignored-the-limit-on-new-actors.md)
- [Changes that milder rules had admitted still changed values](admitted-changes-still-changed-values.md)
- [Chat in a large room filled its node](chat-filled-a-large-room.md)
- [Chat piled up for the gateway's assistant](chat-piled-up-for-the-assistant.md)
- [Checkpoints restarted large turns' writes for ever, and no shard left](checkpoints-restarted-large-turns.md)
- [Clients hung at a node whose event loop was stuck](stuck-event-loop.md)
- [Clients that had read everything were closed as too slow](late-acknowledgements.md)
- [Clients that hung up filled a node](hang-ups-filled-a-node.md)
- [Clients' own TCP waited for a minute after a door's move between starved nodes](tcp-waits-after-a-starved-move.md)
- [Confirmations that a node left unread filled an actor, which closed their clients](unread-confirmations-filled-an-actor.md)
- [Connections lost their meters if their door's move failed in a pick](a-failed-pick-lost-its-meters.md)
- [Correcting one machine's clock put the cluster's clock ahead](a-slewed-clock-drove-the-clusters.md)
- [Ctrl-C took 90 s on a development node with ticking actors](a-busy-node-never-had-saved-all.md)
- [Deleted data stayed in a file that a wrong clock had dated](a-file-from-the-future-stayed-young.md)
- [Deleted data stayed while a node was beyond 7/8 of its budget](a-full-node-erased-nothing.md)
- [Deleted data stays in an object that has another actor's damaged bytes](deleted-data-stays-in-a-damaged-object.md)
- [Disks that went back by less than a checkpoint lost turns without a word](disks-went-back-by-less-than-a-checkpoint.md)
- [Disks that were all slow stopped a cluster, also after the load had gone](slow-disks-stopped-a-cluster.md)
- [Doors and fronts went dark for good when their interface was made anew](a-new-interface-left-doors-dark.md)
- [Doors didn't even out while two nodes had lost each other](doors-stayed-uneven-across-a-cut.md)
- [Dropped mail came again at 160 messages a second](dropped-mail-came-again-slowly.md)
- [Dropping a failed turn's state ended node after node](dropping-a-state-ended-nodes.md)
- [Each host had its own allowance of disk](each-host-had-its-own-allowance-of-disk.md)
- [Early clients got nothing of an actor that ended before their joins](early-clients-missed-an-actors-last-words.md)
- [Early clients had no join of their own](early-clients-had-no-join-of-their-own.md)
- [Elements that had merged were compared each with each](merged-twins-were-compared-each-with-each.md)
- [Elements that merged still hung a turn if a field was renamed](merging-elements-still-hung-a-turn.md)
- [Expired tokens have budgets of their own](expired-tokens-have-budgets-of-their-own.md)
- [Exports that began together took each other's pages](exports-took-each-others-pages.md)
- [Exports took turns only for a minute](exports-took-turns-only-for-a-minute.md)
- [Fetches of tokens hung, came late or came too slowly](fetches-of-tokens-got-in-each-others-way.md)
- [Fewer pings between the output make readers look away again](fewer-pings-made-readers-look-away.md)
- [Files that hung took the whole store from every node](files-that-hung-took-all-threads.md)
- [Four accounts got every player barred whose effect was slow](a-siege-barred-slow-effects.md)
- [Four gaps in the fixes of liveness, sickness and uploads](gaps-in-the-fixes-of-liveness-and-uploads.md)
- [Four messages of one player took 2 GB](a-body-swelled-when-it-was-read.md)
- [Four stories passed only with their ten seeds](stories-that-depended-on-their-draws.md)
- [From a slow store, large actors never woke](slow-reads.md)
- [Full windows made a door unmovable](full-windows-made-a-door-unmovable.md)
- [Garbage stayed while some nodes lacked the directory or the store](garbage-stayed-beside-a-node-without-the-directory.md)
- [HAProxy goes on dialling a frozen node](haproxy-dials-a-frozen-node.md)
- [Handovers to seats used up a player's sessions](handovers-used-up-a-players-sessions.md)
- [Halted actors stayed in memory](halted-actors-stayed-in-memory.md)
- [Idle nodes each zeroed 8 MB just after their start](idle-nodes-zeroed-spare-files.md)
- [In C#, a loading screen ended a new session](loading-screen.md)
- [In TypeScript, a new token overtook the tells before it](a-token-overtook-the-tells-before-it.md)
- [In a cluster of two, one machine's pause put its timers off](a-pause-of-one-of-two-machines-put-timers-off.md)
- [In a handover, a message ran with the claims of the token before](a-handover-kept-the-old-claims.md)
- [In a user namespace, a drain broke busy connections](a-user-namespace-broke-busy-connections.md)
- [Inputs that waited for room were still lost at their actor's end](the-last-call-missed-inputs.md)
- [Jobs that came due together filled the admin ports](jobs-filled-the-admin-ports.md)
- [Keyed pushes that were never confirmed now and then grew a node by over 100 MB](unconfirmed-keyed-pushes-pass-their-limit.md)
- [Keys that had become equal were merged under one version](equal-keys-were-merged.md)
- [Large shapes didn't fit into the directory](large-shapes-did-not-fit-the-directory.md)
- [Late packets were refused for their timestamps](late-packets-were-refused-for-their-timestamps.md)
- [Letters that came back filled a node](letters-that-came-back-filled-a-node.md)
- [Letters waited eight seconds, since the call for them was lost](a-lost-call-back-delayed-letters.md)
- [Letters waited for an actor that had gone on](letters-waited-for-an-actor-that-had-gone-on.md)
- [Libraries never left two nodes that were cut off together](two-cut-off-nodes-kept-their-clients.md)
- [Mail between two nodes that had lost only each other waited for ever](two-nodes-cut.md)
- [Mail for a node that had died long ago kept a roll from beginning](mail-for-a-forgotten-node.md)
- [Many actors that waited for one receiver took every node's loop](waiting-writers-took-the-loop.md)
- [Many deletions at once skipped `on_delete`](many-deletions-skipped-their-last-turns.md)
- [Many recoveries at once starved their own cluster](recoveries-starved-their-cluster.md)
- [Mirrors merged and dropped rows once a map's key had gained a field](a-mirror-merged-rows-after-a-release.md)
- [Mirrors stayed stale after their quarantine was lifted](mirrors-stayed-stale-after-a-lift.md)
- [New actors swelled the batch of a log that could not commit](new-actors-swelled-a-stuck-batch.md)
- [Newcomers with a copy of the store outvoted the nodes that had the real one](newcomers-outvoted-the-store.md)
- [No `expiring` came for a new token that ended sooner than the last](no-reminder-for-a-shorter-token.md)
- [No actor ran if a cluster's founder lost the directory as it founded](a-founding-was-won-unheard.md)
- [Nobody answered for a letter, a timer or an effect](nobody-answered-for-a-timer.md)
- [Nobody answered for a view that hung or crashed](nobody-answered-for-a-view.md)
- [Nodes behind a relay noticed a full etcd late](relays-hid-a-full-etcd.md)
- [Nodes that had just restarted took a stale store without a word](restarted-nodes-took-a-stale-store.md)
- [Nodes that stopped during the founding exited with 0, though the founder's log needed them](a-stop-during-the-founding.md)
- [Nodes that were cut off, and kept etcd, stopped all garbage collection](outcasts-stopped-the-collector.md)
- [No garbage was collected while nodes came and went](no-garbage-was-collected-while-nodes-came-and-went.md)
- [Nothing kept an image under 4 GiB](image-over-4-gib.md)
- [Nothing looked at the state of a large replayed actor](a-replay-was-not-checked.md)
- [One bad file stopped every actor after a loss of power](one-bad-file-stopped-all-recoveries.md)
- [One burst of turns made a batch that no link took](a-burst-made-one-huge-batch.md)
- [One client's burst stopped a room for ten seconds](one-burst-stopped-a-room.md)
- [One clock that was behind held back three nodes that once were more](one-slow-clock-held-three-nodes-back.md)
- [One cut between a node and a forwarder shut out that node's players](a-cut-from-a-forwarder-shut-players-out.md)
- [One damaged bit had a job run twice at a sound actor](a-damaged-address-had-a-job-run-twice.md)
- [One deep body ended a Rust client's whole session](a-deep-body-ended-the-session.md)
- [One failed move of a door counted as many, and a drain handed its clients over](one-failed-move-counted-as-many.md)
- [One failed read at a node's start erased its log](refused-read-erases-a-log.md)
- [One far job made `decant job list` panic](a-far-job-made-the-list-panic.md)
- [One full node made a cluster look settled while a sound one was empty](one-full-node-excused-an-empty-one.md)
- [One handshake by a stranger got a node declared dead](forged-chain-stalled-the-loop.md)
- [One key in a player's body made a state unloadable](a-key-that-json-values-reserve.md)
- [One key ran twice, for a backend and a player of one name](a-key-is-kept-apart-for-backends.md)
- [One look at a flow blamed a client for its starved node](one-look-at-a-flow-blamed-the-client.md)
- [One lost index made a salvage drop all later ones, and the log](a-lost-index-cost-all-later-ones.md)
- [One lost link, or one node without the directory, stopped all collection of garbage](one-nodes-trouble-stopped-the-collector.md)
- [One lost machine and one stall stopped a node's actors until an operator acted](own-restart-is-distrusted.md)
- [One lost object cost a salvage its whole checkpoint](one-lost-object-cost-a-salvage-its-checkpoint.md)
- [One message ended node after node](one-message-ended-node-after-node.md)
- [One node without the object store stopped the actors of others](one-node-without-the-store.md)
- [One node's blocked tunnel held up the move of a front](one-blocked-tunnel-held-a-fronts-move-up.md)
- [One of six starved nodes emptied itself](one-of-six-starved-nodes-emptied-itself.md)
- [One player restarted every node through a handler that a letter reaches](hang-reached-by-a-letter.md)
- [One player restarted nodes at will](one-player-restarted-nodes-at-will.md)
- [One player's JSON answers stopped the node's other clients](json-answers-stopped-other-clients.md)
- [One player's closed sessions slowed a whole room](closed-sessions-slowed-a-room.md)
- [One player's desk kept 511 MiB](one-players-desk-kept-511-mib.md)
- [One player's name broke every TypeScript client in the room](a-name-that-broke-typescript.md)
- [One player's queries took a node to 3 GB, and stalled all others](one-players-queries-stalled-a-node.md)
- [One player's timers filled a node by way of many actors](timers-spread-over-actors.md)
- [One player's timers filled a node, and its parked inputs stopped others](timers-filled-a-node.md)
- [One silent name server still took the bucket away for good](a-silent-name-server-took-the-store.md)
- [One slow actor used up the room for all letters](one-slow-actor-used-up-the-room-for-letters.md)
- [One socket that its target couldn't restore held a drain up without end](one-socket-held-a-drain-up.md)
- [One stall made the libraries slow to leave a node that died in the next 30 s](a-stall-slowed-the-next-failover.md)
- [One stray member of etcd took the directory from all nodes](a-stray-member-took-the-directory.md)
- [One untagged enum made each check read a whole large state](one-untagged-enum-slowed-every-check.md)
- [One wall clock that was ahead fired timers early](clock-ahead.md)
- [One wrong bit in a manifest restored every actor empty](unchecked-manifest.md)
- [Orders that were refused took effect](refused-orders-took-effect.md)
- [Other mail on a link could stop a room for good](other-mail-stopped-a-room.md)
- [Parked timers and results ended with their actor](failed-timers-ended-with-their-actor.md)
- [Passing on a deep `Opaque` ended a C# client's session](a-deep-opaque-ended-a-session.md)
- [Pings grew rare for good if a client answered only the last of several](pings-grew-rare-for-good.md)
- [Plain clients held a drain up once their door's target had filled up](a-doors-target-filled-up.md)
- [Plain clients were closed for being behind with their view](plain-spectators-were-closed.md)
- [Players stayed present after their door's target had died](players-stayed-present-after-their-doors-target-died.md)
- [Players who read at once lost their channels because their node was slow](closed-for-a-slow-node.md)
- [Process 1 lost a SIGTERM that came before the game had started its node](a-sigterm-before-main-was-lost.md)
- [Pushes to one player slowed another's clock](anothers-pushes-slowed-a-clock.md)
- [Quarantines took the event loop time by the square of their number](quarantines-took-quadratic-time.md)
- [Queuing the news of many absences took quadratic time](news-of-many-absences-took-long.md)
- [Quick nodes left a stop before a slow one had saved](quick-nodes-left-a-stop-early.md)
- [Raising `VERSION` zeroed a renamed field](a-renamed-field-was-zeroed.md)
- [Removing an old key closed channels that had moved on](a-dead-connection-closed-live-channels.md)
- [Renewals filled a link](renewals-filled-a-link.md)
- [Renewals with made-up keys excused a client that confirmed nothing](renewals-excused-a-hoarder.md)
- [Restarted nodes waited for a witness without the store](the-only-witness.md)
- [Resumes that were made up were remembered without a limit](made-up-resumes.md)
- [Retiring a list's elements let them lose any field](retired-elements-lost-their-fields.md)
- [Rooms starved behind links that stayed full](rooms-starved-behind-full-links.md)
- [Rust's `flush` named only the last tell that had failed](only-the-last-failed-tell-was-named.md)
- [SIGTERM ended a node whose disk had refused to read its replicas](an-unread-disk-passed-for-empty.md)
- [SIGTERM exited with 0 before a node had joined](sigterm-before-joining.md)
- [Several plain clients made a short drain late](many-clients-made-a-short-drain-late.md)
- [Shards didn't even out while two nodes had lost each other](shards-stayed-uneven-across-a-cut.md)
- [Shorter heartbeats began up to 24 s late](shorter-heartbeats-began-late.md)
- [Sleepers' tags kept every actor asleep](sleepers-tags-kept-every-actor-asleep.md)
- [Slow objects stayed unreadable beside quick ones](quick-answers-took-the-patience-from-slow-ones.md)
- [Small objects were merged for ever](merged-for-ever.md)
- [Small states were replayed, and ran all of replay's risks for nothing](small-states-were-replayed.md)
- [Sound nodes were called sick for their distance, or for their own work](far-zones-and-busy-rooms-looked-sick.md)
- [Spare dials fed an overload](dials-fed-an-overload.md)
- [Status hid an actor that was far behind](status-hid-an-overloaded-actor.md)
- [Status said "problems none" while something stood still](standstills-were-not-named.md)
- [Status told the operator to run a command that a player wrote](status-advised-a-players-command.md)
- [Stopping all nodes one after the other rewound the last one's actors](the-last-node-to-stop.md)
- [The JSON door changed floats by their last bit](floats-at-the-json-door.md)
- [The Rust library didn't say whether an answer or a push came first](rust-lost-the-order-of-answers-and-pushes.md)
- [The Rust library rounded an `f64` to an `f32`](a-rust-client-rounded-an-answer.md)
- [The TypeScript and C# libraries sent other values than they were given](libraries-sent-other-values.md)
- [The TypeScript library handed an answer over after the pushes of later turns](answer-after-later-pushes.md)
- [The admin API ignored what it didn't know](the-admin-api-ignored-unknown-keys.md)
- [The budget of memory miscounted lists both ways](the-budget-miscounted-lists.md)
- [The check for lost fields guessed which element had become which](elements-were-paired-by-guesses.md)
- [The check for lost fields missed those in lists, tuples and keys](lost-fields-in-lists-and-keys.md)
- [The check for lost fields took a gigabyte, and stalled, in sound releases](the-check-for-losses-swelled.md)
- [The check of a release passed what it had only guessed to be kept](the-check-for-losses-guessed.md)
- [The command changed texts in its JSON](the-command-changed-texts-in-its-json.md)
- [The command's errors sent a player's escape sequences to the terminal](errors-sent-escape-sequences.md)
- [The default migration lost an added field that had its added value](a-migration-lost-an-unused-field.md)
- [The default migration turned a negative `i128` into a huge `u128`](a-wide-integer-lost-its-sign.md)
- [The digest after a replay had the time of a smaller state](a-digest-had-the-time-of-a-smaller-state.md)
- [The end of an outage of etcd failed over sound nodes](the-end-of-an-outage-killed-sound-nodes.md)
- [The first node of a zone was given a replica of every log](a-zones-first-node-got-every-log.md)
- [The holder stopped answering ARP if half of the nodes that it had last read were gone](a-holders-lease-counted-nodes-that-were-gone.md)
- [The lab took a jump of the wall clock for skipped firings](the-lab-took-a-jump-for-skipped-timers.md)
- [The last node of a build said "safe" while a dead one needed it](a-drain-left-a-dead-node-without-its-build.md)
- [The last node of a build was called safe while another node still loaded its actors](a-drain-did-not-wait-for-a-slow-owner.md)
- [The libraries left a live node whose thread for clients was slow](slow-clients-thread.md)
- [The loss of a build's only node left its replayed actors waiting](a-lone-build-left-actors-waiting.md)
- [The mail for a lent host had no bound](a-lent-hosts-mail-had-no-bound.md)
- [The new rules for tokens ended channels in ordinary renewals](void-messages-closed-channels-in-ordinary-renewals.md)
- [The pings between output harmed plain clients](pings-between-output-harmed-plain-clients.md)
- [The reason of a refusal had no limit](a-refusal-had-no-size-limit.md)
- [The recovery of one busy actor filled the disks](recovery-fills-the-disks.md)
- [The rest of a backlog took a node's last room from those whose turn it was](a-backlog-took-the-room-of-those-in-line.md)
- [The runbook turned a damaged disk into a sound older one](a-file-that-was-moved-aside.md)
- [The same order for a job counted as another](the-same-job-was-another.md)
- [The simulated operator left the last node cordoned](the-simulated-operator-left-the-last-node-cordoned.md)
- [The simulator called a letter lost that ran just after its last ask](the-last-ask-came-before-a-letter.md)
- [The simulator's judge took a dropped spare for a connection that had ended](the-judge-took-a-spare-for-a-connection.md)
- [The sleepers of a node without the object store couldn't wake, though its neighbours could read them](sleepers-stayed-on-a-node-without-the-store.md)
- [The stricter reader refused what an unchanged game had stored](strict-reading-broke-stored-data.md)
- [The test kit never ran a timer that had waited for a backlog](the-test-kit-leapt-over-sweeps.md)
- [The test kit passed what a node refuses](the-kit-passed-what-a-node-refuses.md)
- [The test of a shooter raced its own drain](shooter-test-races-its-drain.md)
- [The tests of states beyond their limit were starved](starved-test-of-large-states.md)
- [The token that only reads got the address key](monitoring-saw-the-address-key.md)
- [Thousands of accounts took a handler from everybody](a-mob-took-a-handler.md)
- [Three kinds of connection that no fix can keep](connections-that-no-fix-can-keep.md)
- [Three slow downloads held up every larger delivery of their node](slow-downloads-held-up-others.md)
- [Three tests of the store depended on a race](store-tests-raced-the-janitor.md)
- [Timers fired early if the clocks jumped as their node died](a-dead-node-missed-a-jump.md)
- [Timers fired early on a node that hadn't seen the jump, and late after a pause](timers-fired-early-where-no-jump-was-seen.md)
- [Timers fired early when most clocks jumped ahead](timers-followed-a-jump-of-most-clocks.md)
- [Timers with the same delay fired in a random order](timers-fired-in-a-random-order.md)
- [Tombstones filled the nodes](tombstones-filled-the-nodes.md)
- [Tombstones with receipts could not sleep](tombstones-with-receipts-could-not-sleep.md)
- [Too many letters for one node broke its link again and again](too-many-letters.md)
- [Turns that began together filled all disks](turns-that-began-together-filled-the-disks.md)
- [Two accounts turned a kind's views off](two-accounts-turned-views-off.md)
- [Two bad pointers at once ended a process for good](two-faults-at-once.md)
- [Two drains waited for another node, which alone lacked the directory](drains-waited-for-a-node-without-the-directory.md)
- [Two seconds of trouble at the last node of a build left replayed actors waiting for an operator](a-hiccup-left-actors-without-their-build.md)
- [Two stranded nodes restarted together, though one kept the other's log](two-stranded-nodes-restarted-together.md)
- [Two wrong clocks of seven took the cluster's clock along](the-few-that-were-up-set-the-clock.md)
- [Two wrong clocks still set the cluster's time at a start](two-wrong-clocks-set-the-time.md)
- [Two zones that had lost only each other killed each other's nodes](two-zones-killed-each-other.md)
- [TypeScript's `changes.updated` named a key twice](changes-named-a-key-twice.md)
- [TypeScript's `close` succeeded, and tells had not run](a-close-missed-a-new-channel.md)
- [Values that were acknowledged, and didn't come back](values-that-do-not-come-back.md)
- [What a player's timers broadcast is held to no rate](timers-outrun-the-log.md)
- [What became of the untested drafts for five bugs](drafts-for-replicas-and-effects.md)
- [What blame and pools can't mend](what-blame-and-pools-cannot-mend.md)
- [What closed connections had sent filled a link](closed-connections-filled-a-link.md)
- [What is kept for absent players takes twice its size](kept-deliveries-take-twice-their-size.md)
- [What was sent behind a `renew` ran under the old token](a-renewal-was-overtaken.md)
- [With `panic = "abort"`, each panic restarted a node](each-panic-restarted-a-node.md)
- [With `rust_crypto` of `jsonwebtoken`, the first login ended each node](a-second-provider-ended-each-node.md)
- [With lookups of 10 s, nodes can't connect to a named etcd again](slow-lookups-take-a-named-etcd.md)
- [`--check-shapes` admitted a build that the cluster refused](a-check-admitted-a-lowered-version.md)
- [`--dev --data` didn't follow ordinary edits](development-did-not-follow-edits.md)
- [`Some(())` and `Some(None)` became `None` between a Rust client and an actor](some-became-none-at-a-client.md)
- [`actor show` called a sound actor missing](a-sound-actor-was-shown-as-missing.md)
- [`decant actor call` waited 75 s at a frozen node](a-call-waited-at-a-frozen-node.md)
- [`decant actor restore` rounded a value after a rollback](a-restore-rounded-a-float.md)
- [`decant actor tail` missed turns in a roll, and didn't say so](a-tail-missed-turns-in-a-roll.md)
- [`decant actor tail` showed a call as a desk's letter](a-tail-showed-a-call-as-a-desks-letter.md)
- [`decant credentials` didn't sync its files](unsynced-credentials.md)
- [`decant directory recover` took a blank node's answer for its memory](a-blank-node-counted-as-having-answered.md)
- [`decant parked discard` dropped good letters that were only held up](a-discard-dropped-good-letters.md)
- [`decant parked` hid that a letter was an earlier life's](the-list-hid-an-earlier-lifes-letter.md)
- [`decant roll` couldn't take a release back, since the cluster never settled](a-rollback-never-settled.md)
- [`directory recover` believed a node that had died with etcd, and lost an acknowledged turn](a-node-that-died-with-etcd-was-believed.md)
- [`directory recover` wrote a directory that the nodes had outlived](an-outlived-directory-was-recovered.md)
- [`directory recover` wrote over another cluster's prefix](a-recovery-took-another-clusters-prefix.md)
- [`helm uninstall` crashed every node, and `front.doors` couldn't be changed](the-chart-crashed-its-nodes.md)
- [`leave()` and `close()` reported success for messages that failed or never ran](false-success-of-leave-and-close.md)
- [`parked discard` destroyed the letters that it promised to spare](a-discard-destroyed-letters-that-were-held-up.md)
- [`parked return` sent back letters that were only held up](a-return-took-letters-that-were-held-up.md)
- [`read.token` could shut out the admin and `/healthz`](the-read-token-filled-the-admin-port.md)
- [`read.token` saw values of states](the-read-token-saw-values-of-states.md)
- [`set-clock` and a restore went by the wrong clock](orders-went-by-the-wrong-clock.md)
- [A letter of a lost turn ran after a recovery, and the next letter was lost](a-letter-of-a-lost-turn-ran-after-a-recovery.md)
- [Letters ran again after an operator had given a lost image up](letters-ran-again-after-a-lost-image-was-given-up.md)
- [A slot that had ended or never started was taken for an actor](a-slot-was-taken-for-an-actor.md)
- [One player filled a pool with its own members](one-player-filled-a-pool.md)
- [`cx.sessions()` differed from the hooks, in `on_start` and after a restore](the-list-of-sessions-differed-from-the-hooks.md)
- [An arriving shard made too large a batch](an-arriving-shard-made-too-large-a-batch.md)
- [A turn that was killed for its memory went unnamed where a fault brings 16 KB](a-fault-brought-more-than-a-page.md)
- [The thread for huge pages turned unused zeros into memory](huge-pages-filled-unused-zeros.md)
- [A limit on the control group above a container wasn't seen](a-limit-above-the-container.md)
- [The directory that 7d97cce5 had saved counted as damaged](a-renamed-field-spoiled-the-memory.md)
- [An OIDC claim with a slash reached a member of another's name, and a seat's pattern covered nothing](a-claim-with-a-slash.md)
- [A player could name an actor that `decant actor call` couldn't call](a-key-with-a-star.md)
- [Three commands answered wrongly with a lesser token](commands-with-lesser-tokens.md)
- [An export sent a player's control characters to the terminal](an-export-printed-control-characters.md)
- [A ban took effect after the operator had seen that it hadn't](a-ban-landed-after-the-look.md)
- [A new node trusted a revoked key](a-new-node-trusted-a-revoked-key.md)
- [One bad element of an array ended an import, and dropped good ones before it](a-bad-element-ended-an-import.md)
- [A backup could have a shard as its source had left it](a-backup-beside-a-dead-target.md)
- [An actor on a new node heard late of a dead client](a-new-node-heard-late-of-a-dead-client.md)
- [No group moved to its pool while any node drained](no-group-moved-to-its-pool-in-a-drain.md)
- [A group stayed cut while a canary had its first id](a-group-stayed-cut-beside-a-canary.md)
- [Writing a whole index took the tags twice again](a-whole-index-doubled-the-tags.md)
- [A pool of the chart couldn't replace the nodes' `nodeSelector`, or empty a value](a-pool-merged-its-selector.md)
- [One small node stopped the large ones from evening out their doors](a-small-node-kept-doors-uneven.md)
- [An import gave a lost image up before it had the new one](a-replacing-import-gave-the-image-up-first.md)
- [An actor that slept for lack of memory lost its last deliveries](a-crowded-out-actor-lost-its-last-deliveries.md)
- [An export lacked an actor whose lost image had been given up by its id](an-export-lacked-an-actor-that-was-reset-by-id.md)
- [More of a player's turns hung while its bar was on its way](turns-hung-while-a-bar-was-on-its-way.md)
- [A node that had to go didn't drain, since its sleepers would crowd the others](sleepers-held-up-a-stop.md)
- [A deleted actor's tags outlasted a short `erase_within_ms`](a-slow-renewal-kept-deleted-tags.md)
- [Refused sign-ups shut out the players of a full node](refused-joins-filled-the-budget.md)
- [A job deadlocks a small node that has many sleepers](a-job-deadlocks-a-small-node.md)
- [A verdict from an unnoticed outage of etcd cost a sound node](a-verdict-outlasted-an-outage.md)
