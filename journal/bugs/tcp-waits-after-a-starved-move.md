# Clients' own TCP waited for a minute after a door's move between starved nodes

This traced it as far as the clients' kernel. It was [mended later](late-packets-were-refused-for-their-timestamps.md).

**How it showed.** [One run](a-stall-slowed-the-next-failover.md#a-cap-on-the-wait-which-lost) of `starved.toml` with `--quota 0.056` ended with two connected clients that lacked 69 and 53 answers.
The nodes were idle. Both sockets had moved in the drain. Both clients played through their players and said goodbye to their rooms directly, and neither got through. So whole connections stood still, and not single channels.
Each had last got answers at about 160 s, and the lab gave up at about 227 s. Eight other moved clients recovered between 154 and 172 s.

The run's two `state_errors` follow from that. `implied_state` in the lab's `check/summaries.rs` counts every play that a client has queued, whether or not it was acknowledged, and the two rooms are those clients' rooms.
We didn't work out their digests without the missing plays.

**What we found.** We made three more such runs at once at 8e6dd346. From about 130 s on we ran `ss -tino` in the clients' namespace every 10 s. All three got every answer, and all three **failed**, since their drains took over 90 s.
In one, the last answers came 60 s after the last play or later, and the worst delay was 155 s.

- In that run's first sample, 45 of the clients' sockets had a lost segment. The other runs had 0 and 2.
- All 45 were connected to one door. Its first move had been undone, and it had taken its sockets back several times.
- Their retransmission timeouts were 45 to 99 s. A leaving door's packets pass through the starved source, so TCP had measured round trips of many seconds.
- The socket that recovered last had a lost segment, and nine later ones that the node's kernel had acknowledged selectively. For seven samples its acknowledged bytes stood still, while its timer ran down from 62 s.
  It received data meanwhile. The run ended a few seconds after that timer was due.

So the missing messages were behind a gap in TCP's stream, where no node could read them. The gateway's credit, the links and the library's window had no part in that wait.

**Why the clients stayed.** The way to the client works, so each probe is answered on the old connection. A node closes a connection on which nothing has come for 60 s since a probe, and the run's reports of reconnects name that cause.
But each retransmission that gets through ends the doubt, and the next gap costs another timeout. The first run fits that, though we have no samples of its sockets.

**Still unknown.** We don't know where the segments were lost. The tap's buffer may have overflowed, a move that was undone may have dropped them, or the target's kernel may have refused
packets that were passed on late, for their old timestamps. `nstat` in the nodes' namespaces would show the last of those.

**Not tried.** A shorter doubt would end the wait sooner, but with more reconnects. A library could instead leave a connection that answers probes and none of its own pings. For that it must tell the two kinds of `pong` apart.
