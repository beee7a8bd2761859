# A primary that had lost the gateways and etcd kept its role

**Found by** an independent tester of client histories (a model).

**How it showed.** The primary reached only the other nodes. Statements stalled for as long as the cut lasted, and transactions were lost.

**Cause.** Only the primary starts a handover toward the clients, and it first checks that it could write to etcd, in order to take the
role back. The standby saw a healthy primary.

**Fix.** A primary whose due handover has failed that check for 1 s says so in its status, and the standby takes over if it can write. The
primary serves until then, so an outage of etcd for all nodes still changes nothing.

**Cost.** The tester's case stalled for 1.5 s. The old primary rebuilds its state, as after any takeover.

**Test.** `SwitchoverTest.StandbyReplacesAPrimaryThatLosesTheClientsAndEtcd`.
