# Mended bugs

Each entry says how the bug showed, what caused it, how it was mended, which test shows it and what the fix costs. What is left of a bug is in
its entry, and among the [known issues](../README.md#known-issues).

- [A backup in an outage of the store never ended, and blocked drains](bug-backup-in-an-outage.md)
- [A bar held only once the directory had it](bug-bars-waited-for-the-directory.md)
- [A chain of large links overflowed the stack](bug-large-links.md)
- [A changed handler replayed the turns of the old one](bug-a-changed-handler-replayed-old-turns.md)
- [A cloned machine evicted the running node](bug-clone-takes-the-name.md)
- [A closed session could miss the last broadcast of a key](bug-last-keyed-broadcast.md)
- [A deep body held up other players' letters](bug-a-deep-body-in-a-letter.md)
- [A delivery that took over 5 s to download never arrived](bug-long-downloads.md)
- [A delta took quadratic time when a state shrank](bug-shrinking-state.md)
- [A delta was applied to another state than it was made from](bug-a-delta-met-another-state.md)
- [A door stayed dead if its source died while its target lacked the directory](bug-dark-door.md)
- [A drain offered its shards to the same two refusing nodes for ever](bug-same-refusing-nodes.md)
- [A drain said "safe" while a log had two replicas](bug-safe-with-two-replicas.md)
- [A drain spread its clients unevenly](bug-uneven-handovers.md)
- [A drain waited without a word for a target that had lost the directory](bug-unsettled-move.md)
- [A few accounts held up every large message on a node](bug-stalled-uploads.md)
- [A flood on the admin port failed health checks, and cut the node from the directory](bug-flood-on-the-admin-port.md)
- [A game that seeded its dice lost timers and results](bug-seeded-dice.md)
- [A hello that waited for a provider's key was lost if its socket moved](bug-hello-lost-in-a-move.md)
- [A key file that was missing or half written ended every session](bug-half-written-key-file-ended-sessions.md)
- [A large folder stopped garbage collection for good](bug-large-folder.md)
- [A late manifest ruined a backup that had succeeded](bug-late-manifest.md)
- [A later build dropped the fields of letters and timers](bug-a-later-build-dropped-fields.md)
- [A letter ran twice after a long move](bug-letter-waits-at-target.md)
- [A library resumed late if it asked a node that lacked the directory](bug-late-resume.md)
- [A long outage of the directory stopped every actor](bug-outage-of-the-directory-stops-turns.md)
- [A mob that hung several handlers stalled everybody](bug-a-mob-stalled-all-workers.md)
- [A move closed clients that had read everything, and reported quiet ones as away](bug-restored-sessions.md)
- [A move ran a long turn on two nodes at once](bug-turn-given-up.md)
- [A node closed clients that read steadily](bug-steady-readers-were-closed.md)
- [A node closed clients whose large messages it had itself left unread](bug-unread-senders-were-closed.md)
- [A node said that it had saved all while its log still held a shard](bug-all-saved-was-said-too-early.md)
- [A node stayed with a member of etcd that lagged](bug-lagging-etcd-member.md)
- [A node that restarted itself could die of SIGPIPE](bug-sigpipe-in-a-restart.md)
- [A node that was "safe to switch off" took actors and replicas again](bug-drained-node-comes-back.md)
- [A node whose own disk hung kept its whole log in memory](bug-hung-disk-fills-the-memory.md)
- [A node without the directory never found an actor that had left a drained node](bug-lookups-in-a-cut.md)
- [A pattern reached another user's rooms](bug-a-pattern-reached-another-users-rooms.md)
- [A player could multiply its rate by the number of gateways](bug-rates-were-per-gateway.md)
- [A player's hung turns were counted for each node](bug-hung-turns-counted-for-each-node.md)
- [A recovery ignored the one sound replica](bug-last-replica-is-ignored.md)
- [A recovery never ended if one actor's turns took over 10 s to log](bug-long-tail-is-never-recovered.md)
- [A release that dropped a kind hung its roll](bug-a-dropped-kind-hung-its-roll.md)
- [A restore kept one bad read of a sound backup](bug-bad-read-in-a-restore.md)
- [A restore that was begun anew restored the first backup](bug-restore-from-another-backup.md)
- [A resume with false numbers stopped everybody's large messages](bug-false-numbers-in-a-resume.md)
- [A roll from one replica to three never settled](bug-roll-to-more-replicas.md)
- [A save that hung after two messages was nobody's](bug-a-shared-save-was-nobodys.md)
- [A session kept the rights of a token that no longer held it](bug-rights-outlasted-their-token.md)
- [A set merged the elements of a list](bug-a-set-merged-the-elements-of-a-list.md)
- [A shard stayed fenced through an outage, though its source reached its target](bug-forgotten-renunciation.md)
- [A sick node that was needed began and stopped emptying several times a second](bug-a-sick-node-flapped.md)
- [A slow replica counted as unreadable, and a salvage then discarded a sound log](bug-slow-replica-counts-as-lost.md)
- [A slow target kept a shard fenced without limit](bug-endless-fence.md)
- [A socket's move began its client's silence anew](bug-silence-begins-anew.md)
- [A starved node took detours, and drowned in mail that was sent again](bug-a-starved-node-took-detours.md)
- [A stop of all nodes saved nothing if etcd stopped too](bug-stop-with-etcd.md)
- [A test waited in vain for a node to save its memory](bug-test-of-saved-memories.md)
- [A token that the door had refused ended the session in the next drain](bug-refused-token-ended-the-session.md)
- [After a lift, an actor's effects still waited behind the one that had hung](bug-a-lift-left-effects-waiting.md)
- [After a salvage, letters of turns that weren't lost ran twice](bug-salvage-repeats-letters.md)
- [An earlier build rounded the numbers of a later one](bug-an-earlier-build-rounded-numbers.md)
- [An effect's result of over 4 MiB was thrown away](bug-large-result.md)
- [An etcd whose writes took over 0.7 s counted as down](bug-slow-etcd.md)
- [An expired token brought a lost right back](bug-an-expired-token-brought-a-right-back.md)
- [An expired token locked its owner out](bug-an-expired-token-locked-its-owner-out.md)
- [An interrupted `directory recover` couldn't be run again](bug-an-interrupted-recovery-could-not-be-repeated.md)
- [An order to interrupt a shard was lost with its node](bug-interruption-is-lost.md)
- [An upload that was damaged on its way was taken as saved](bug-damaged-upload.md)
- [Any unusable file blocked the revocation of a leaked key](bug-revocation-blocked-by-other-files.md)
- [Behind HAProxy, two things kept everybody out](bug-balancer-kept-everybody-out.md)
- [Chat in a large room filled its node](bug-chat-filled-a-large-room.md)
- [Clients hung at a node whose event loop was stuck](bug-stuck-event-loop.md)
- [Clients that had read everything were closed as too slow](bug-late-acknowledgements.md)
- [Four stories passed only with their ten seeds](bug-stories-that-depended-on-their-draws.md)
- [From a slow store, large actors never woke](bug-slow-reads.md)
- [In C#, a loading screen ended a new session](bug-loading-screen.md)
- [Large shapes didn't fit into the directory](bug-large-shapes-did-not-fit-the-directory.md)
- [Letters that came back filled a node](bug-letters-that-came-back-filled-a-node.md)
- [Mail between two nodes that had lost only each other waited for ever](bug-two-nodes-cut.md)
- [Nothing kept an image under 4 GiB](bug-image-over-4-gib.md)
- [One failed read at a node's start erased its log](bug-refused-read-erases-a-log.md)
- [One handshake by a stranger got a node declared dead](bug-forged-chain-stalled-the-loop.md)
- [One key in a player's body made a state unloadable](bug-a-key-that-json-values-reserve.md)
- [One lost machine and one stall stopped a node's actors until an operator acted](bug-own-restart-is-distrusted.md)
- [One message ended node after node](bug-one-message-ended-node-after-node.md)
- [One node without the object store stopped the actors of others](bug-one-node-without-the-store.md)
- [One player restarted every node through a handler that a letter reaches](bug-hang-reached-by-a-letter.md)
- [One player restarted nodes at will](bug-one-player-restarted-nodes-at-will.md)
- [One player's closed sessions slowed a whole room](bug-closed-sessions-slowed-a-room.md)
- [One player's name broke every TypeScript client in the room](bug-a-name-that-broke-typescript.md)
- [One wall clock that was ahead fired timers early](bug-clock-ahead.md)
- [One wrong bit in a manifest restored every actor empty](bug-unchecked-manifest.md)
- [Other mail on a link could stop a room for good](bug-other-mail-stopped-a-room.md)
- [Players who read at once lost their channels because their node was slow](bug-closed-for-a-slow-node.md)
- [Quarantines took the event loop time by the square of their number](bug-quarantines-took-quadratic-time.md)
- [Raising `VERSION` zeroed a renamed field](bug-a-renamed-field-was-zeroed.md)
- [Renewals filled a link](bug-renewals-filled-a-link.md)
- [Resumes that were made up were remembered without a limit](bug-made-up-resumes.md)
- [SIGTERM exited with 0 before a node had joined](bug-sigterm-before-joining.md)
- [Spare dials fed an overload](bug-dials-fed-an-overload.md)
- [The JSON door changed floats by their last bit](bug-floats-at-the-json-door.md)
- [The TypeScript library handed an answer over after the pushes of later turns](bug-answer-after-later-pushes.md)
- [The check for lost fields missed those in lists, tuples and keys](bug-lost-fields-in-lists-and-keys.md)
- [The libraries left a live node whose thread for clients was slow](bug-slow-clients-thread.md)
- [The loss of a build's only node left its replayed actors waiting](bug-a-lone-build-left-actors-waiting.md)
- [The recovery of one busy actor filled the disks](bug-recovery-fills-the-disks.md)
- [The test of a shooter raced its own drain](bug-shooter-test-races-its-drain.md)
- [The tests of states beyond their limit were starved](bug-starved-test-of-large-states.md)
- [The token that only reads got the address key](bug-monitoring-saw-the-address-key.md)
- [Three slow downloads held up every larger delivery of their node](bug-slow-downloads-held-up-others.md)
- [Too many letters for one node broke its link again and again](bug-too-many-letters.md)
- [Values that were acknowledged, and didn't come back](bug-values-that-do-not-come-back.md)
- [What closed connections had sent filled a link](bug-closed-connections-filled-a-link.md)
- [`decant credentials` didn't sync its files](bug-unsynced-credentials.md)
- [`directory recover` wrote a directory that the nodes had outlived](bug-an-outlived-directory-was-recovered.md)
- [`leave()` and `close()` reported success for messages that failed or never ran](bug-false-success-of-leave-and-close.md)
