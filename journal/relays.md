# Relays instead of handovers toward clients

## The problem

A gateway that lost the primary was served by moving the primary to a node that heard more gateway threads. That took 250 ms to 6 s, and 200 lines of rules told cuts from packet loss.
It failed if two gateways each lost another member, needed a quorum, and never counted a client after the 512th, whose COMMIT got 08007 after 44 s.

## Options

| Option | Why not, or why |
|---|---|
| Send each late request on a second route as well | Fragments, cancels and commit notices rely on the order of one connection, and the primary would need a route for each reply. |
| Connect to another node, and name an address to forward to | A TLS handshake for each client on the standby, just as it takes over from a paused primary. The node would also be a proxy to any address. |
| **A tunnel inside the existing connection, to the primary of the relay's record** | Chosen. It needs no handshake and no socket, and one connection between two nodes carries all tunnels. |

The primary treats a tunnel as another connection of that client, so resending, fencing and the liveness of sessions are unchanged.

## When a client changes its route

A late reply may be a lock wait. So after 50 ms without an answer the client asks for a receipt, and 100 ms later asks again through every other node. The first receipt wins.
A busy primary answers the direct request first, and keeps its connections.

- **Returning.** A new direct connection would replace the tunnel at once, and a lossy link would stall the client again and again. It must first return 20 prompt receipts in a row.
- **Transfers.** A receipt waits behind a large payload, which a new route restarts. So a transfer gets 1.5 s, doubled with each restart.

## Measurements

In the simulator (`RelayTest`), as the limits that every seed meets:

| Fault | Handover, ms | Relay, ms |
|---|---|---|
| A cut from the primary, in either direction | 1,000 | 200 |
| The same for a client after the 512th | Not served | 500 |
| Two clients each lose another member, without a spare | Not served | 300 |

## With real processes

`bench/link-faults` puts 512 gateway threads with TLS beside the measured gateway. In its first run, at a load average over 100, their handshakes kept timing out, and so did those
between the nodes, which shared their queue. The gateway had no route for over 10 s, and lost a session. A node's handshakes now go first. The run after that change passed,
but so did one before it, so the change is not shown to be the cure.
A run of 13d79481 at a load average of 39 lost none in 14 faults. Its longest commit took 924 ms with a fault between the gateway and the primary, and 1,020 ms with one between the members.

It also showed that a promptly restarted gateway kept its predecessor's locks for 10.25 s: the dying serving process still had the lock on the file of client ids. The successor
now waits for that lock if the supervisor is gone, which gave 1.03 s.

## What it costs

A relayed client has no worker connections, and its messages pass the write threads of two nodes. A client of the session protocol that opens no tunnels is no longer followed by the primary.
