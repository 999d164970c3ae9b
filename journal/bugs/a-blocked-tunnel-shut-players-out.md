# A firewall that blocked only the tunnel shut players out

**Found by** a developer, a model, as what was left of [a cut from a forwarder](a-cut-from-a-forwarder-shut-players-out.md).

**How it showed.** One of four nodes dropped the front's UDP port. 7 of 24 players hung, 13 of 40 logins failed, and status said "problems none".

**The cause.** The holder judged nodes by their reports, which come over TCP. Only a move sent anything through the tunnel.

**The fix.** The holder knocks at one door of each node every second. A node that is silent there is tried at the *echo*, an address in the tunnel that the kernel of every node answers. After two lost echoes
it is among the record's unreached nodes, and gives its doors away. It stays there until an echo comes back, also under a new holder. Echoes count only while other nodes answer. If none does, the fault is likely
the holder's: status says so, and after 5 s it leaves the address to a reserve and joins again.

**What was rejected.** Knocks at doors alone: a node without a door can't show that it is mended, and trying it with a door hangs that door's players. An echo address for each node: the doors' network has no room for them.
Turning the one echo to each node in turn: with 400 nodes a round would take over half a minute, and change a route ten times a second.

**The tests.** `a_node_whose_tunnel_is_blocked_has_no_door_until_it_is_open_and_status_says_so` and the next two stories, and the cases `a-nodes-tunnel-is-blocked` and `a-holders-tunnel-is-blocked`.

**The cost.** Each node accepts one connection a second from the holder. If all nodes block the port, two forwarders take the address in turn, about every 6 s.

**What is left.** Nothing tries the tunnels of a shared front. Its nodes send their replies straight to the clients, so a knock gets none, and each of them would have to try all others.
`known_issue_a_node_of_a_shared_front_whose_tunnel_is_blocked_gives_its_doors_away` shows that.
