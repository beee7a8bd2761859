# Two gateways that had each lost another member tied, and the sessions of one ended

**Found by** the developers, as a limit of [the handover toward the clients](../switchover.md), and shown by an independent tester of client
histories (a model).

**How it showed.** One gateway was cut off from the primary, and the other from the standby. The first one's commit stalled, and its
transaction was lost.

**Cause.** Only the members' numbers of clients were compared, and they were equal. The spare heard both gateways.

**Fix.** If a spare hears more clients than the primary for 1.5 s, and the standby does not, it replaces the standby. The ordinary handover
follows at once. Each such pair of changes raises the primary's number, so fixed cuts still end in a fixed primary. The wait is 6 s for
[gateways with packet loss](lossy-gateway-handovers.md).

**Still open.** If no node hears more gateways than the primary, as in a pair without a spare, no choice of roles serves both. That needs
one node to relay requests to another, which is a second route for statements and for the fencing argument. It was not attempted.

**Cost.** A spare on a shared machine can become the primary for as long as such cuts last.

**Tests.** `SwitchoverTest.SpareServesClientsThatEachLoseAnotherMember`, and `test_gateways_that_each_lose_another_member_are_served`, which
is expected to fail without a spare. Three tests of `SwitchoverTest` assumed that a client which reaches only the spare changes nothing.
They now cut that link too, and keep their assertions.
