# A gateway at its open file limit could not reconnect to a node

**Found by** an independent tester of the clients (a model).

**Symptom.** During a rolling restart, every session of such a gateway ended with 08007.

**Cause.** A waiting login took the descriptor of each closed node connection.

**Fix.** The gateway accepts only while its application sockets leave one descriptor for each thread and node, and a fixed number for its other uses.

**Test.** `test_waiting_logins_leave_descriptors_for_the_nodes`.
