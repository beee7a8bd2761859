# A cancel between two requests was dropped, and the work committed

**Found by** an independent tester (a model).

**How it showed.** A cancelled COPY into a distributed database committed. So did a pipeline whose remaining statements waited in the gateway behind unread results. A cancel whose sender closed its socket at once worked in 0 to 3 of 10 tries.

**Cause.** A cancel named one request, and the client sent none without an unanswered request. No node knows the statements that wait in the gateway. The closure of the cancel connection abandoned its lookup.

**Fix.** The client sends the cancel for the latest request even if that is answered, which the node applies to the rest of a COPY. The next request follows it on the same connection.

`CancelTracker` extends a cancel to the statements that the gateway had received by then, up to the first error. It cancels each of their requests before it sends it.
For a cancel through another gateway, the node tells the session's gateway with a `CancelNotice`. I rejected letting the node cancel everything up to the next Sync: it cannot tell a waiting statement from one that the
application sends later, and drivers pause between Flush and Sync.

My first version took only an error as the sign that a cancel was used up. A tester of the fix (a model) showed that one which a routine handles then also hit the next statement.
The node now marks that reply with a redundant ParameterStatus (`protocol/cancel_marker.h`).

A cancel outlives a closure within 0.5 s. A later one still abandons it, because that sender has given up and may go on to another statement.

All serving processes and threads of a gateway now share the part of the client id that a cancel key names. So another gateway can also cancel a connection that has outlived a crash or upgrade.

**Cost.** Each connection has an entry in a table of its gateway. A relayed cancel for a closed connection of a distributed database takes 1 s.

**Test.** `tests/fault/test_cancel_delivery.py`, each through the same and another gateway, on a pair and a distributed database.
