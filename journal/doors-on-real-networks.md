# Doors on real networks

[Socket moves](doors.md) were first tested only on a perfect bridge, with friendly clients. On a player's link, and under attack, they
had the faults below. Each became a test that was seen to fail on the old code: `handshakes.rs` and `paths.rs` in
`crates/edge/tests/edge`, and `testing/e2e/tests/networks`.

The times below are from a machine that was busy with other work. Most are set by an emulated round trip or by a timer, not by its cores.

## A forged SYN ended a player's connection

A leaving door sends new connections to its target, and it took any SYN as proof that the old connection from that port was over. With
forged SYNs, 12 of 40 connections survived a move.

**Decision:** ask the kernel whether it still has a socket for that client, by the interface that `ss` uses. If it has, the SYN stays
here, and the kernel answers it as RFC 5961 says. Checking sequence numbers ourselves would have been a second, worse TCP.

The door also kept an entry for every address that sent it a packet, and past a million it dropped the packets of all others. Now it has
entries only for connections that it accepted. Clients whose SYN went to the target are one bit each in a table of 1 MiB. A wrong bit
is harmless, as the kernel is asked in that case.

## Handshakes: too little time for players, and too much for strangers

A door waited 300 ms for TCP handshakes that it couldn't see, and 10 s for each TLS handshake that it could. So one lost packet reset a
login, while a stranger who finished 20 half-open connections one by one kept a door for 29 s.

| option | |
| --- | --- |
| Move the handshakes too | `TCP_REPAIR` takes no half-open socket, and s2n-tls saves only a finished handshake. Not built. |
| Let the target send their packets back after the address has moved | The source still can't be switched off until they end. Not built. |
| Always wait a fixed time | Strangers would change nothing, but a drain of 0.9 s would take 5 s. Not built. |
| **Ask the kernel for half-open sockets, and give all handshakes one deadline of 5 s** | Nobody waits when there are none. |

**This misses the goal that a stranger can't lengthen a drain at all.** Until its hello, a stranger's stalled handshake looks like a
player's, and we chose the player. What is left is bounded: under a flood of SYNs and stalled TLS, a drain of 200 players took 5.9 s,
and 6.9 s with the machine at a load of 50.

5 s covers the loss of the same packet twice (1 s and 2 s) and then TLS. At 200 ms with 1.5% loss, 0 of 8,064 logins failed in 40 drains;
with the old code 1 of 771 did in 3. A SYN cookie leaves no socket to see, but cookies are only sent while many others are half open.

Only 2 doors of a node could be leaving while other nodes drained. Waiting doors no longer count, or two rounds of a hook that takes a
minute would not fit in 90 s.

## A moved connection was worse than before

| what | cause | cure |
| --- | --- | --- |
| Segments of 524 bytes, not 1,448 | `connect` works the size out before the options can be restored | `TCP_MAXSEG` before `connect` |
| A client without window scaling hung | The new socket chose a scale of its own | Always set the scale, even to 0 |
| Large answers stalled on a narrow path | The door dropped ICMP while it left, and the target didn't know the path's MTU | Steer ICMP by the packet that it quotes; carry the MTU as a limit on segments |

100 kB at 80 ms with an MTU of 1,400 and no loss, from the node to the player, in ms:

| | before the move | first answer after it |
| --- | --- | --- |
| old code, Reno, three runs | 376 to 389 | 492 to 504 |
| new code, Reno, three runs | 379 to 393 | 384 to 396 |
| new code, BBR, one run | 190 | 420 |

**The congestion window doesn't move**, since no socket option sets it. Reno shrinks it after any pause, so nothing shows. BBR doesn't, so
there the first large answer is slower. The best of three answers of 500 kB took 190 ms before a move and 182 ms after it.

Two wrong guesses: the first tests of segment size and of throughput both passed on the old code. The kernel works the size out again
whenever the client's window grows, and a young connection's window grows all the time. The tests now fix the client's buffer.

## Starting a hook could reset a player

One old test failed once, with a reset, after the new tests began to start many programs beside it. A child holds a copy of every file
until it runs its program, so a frozen socket outlived its `close`. A batch that was taken back in that moment found the old socket in
its way and destroyed it, which sends a reset. A hook is such a child. A socket in repair mode is now disconnected before it is
closed. The failure didn't come again in 360 runs of that test alone, so the new test holds the copies itself.

## Silence was taken for proof that an address had moved

A door with no traffic was silent for 250 ms whatever the network did, so drains were called safe after 0.8 to 0.9 s with the route unchanged.

| option | |
| --- | --- |
| Trust the hook's exit | Some providers answer at once and act later; a BGP daemon always does. |
| The target pings a router from the door's address | Needs a router that answers pings, and a setting to name it. Not built. |
| **The source connects to the door, and the connection must not come through the source** | Needs no setting and no new message between nodes. It also finds a firewall at the target. |

On one Ethernet segment the source's connection never meets the router. So there the target also sends its default router an ARP request in
the door's name. The router must note the sender before it replies, so the reply confirms; it also teaches a router that ignores gratuitous ARP.

A blocking firewall is still found only after the players have moved behind it. `decant doctor` is there to find it before.
