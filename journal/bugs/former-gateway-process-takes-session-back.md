# A late request of the former serving process took its session back

**Found by** an independent tester (a model).

**How it showed.** After SIGUSR2 beside brief packet loss, a connection got no reply, or lost its transaction after the grace period.

**Cause.** TCP retransmitted the former process's request after the successor had resent it. A session belongs to the sender of its latest request, so the reply went to a process that ignored it.

**Fix.** The client ids of one gateway share a random lineage, and carry the generation of their process. A node drops a request from an earlier generation than that of the session's client. No message changes.

Resetting the former process's connections, as after a crash, would have left the requests in a relay or a worker's queue. Never returning a session to its previous client would have broken the protocol for other clients.

**Test.** `test_late_request_of_a_former_process_does_not_take_the_session_back` in `tests/fault/test_gateway_packet_loss.py`.
