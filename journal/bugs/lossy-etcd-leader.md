# Open: a lossy machine with a member and etcd's leader stalls statements for up to 7 s

**Found by** an independent tester of failover (a model). It remained after [the rules for lossy members](lossy-member-wins.md).

**How it showed.** That machine lost 45% to 60% of its outbound packets, and 14 of 204 trials had a statement of 3.0 to 6.7 s.

**Cause.** etcd sends heartbeats and log entries on different connections. In the longest trial both followers stayed at the same log index for 5 s,
while enough heartbeats passed that each refused the other's vote. No client could have written then, so the first idea, requests to all endpoints at once, was dropped.

**Attempt.** With an election timeout of 200 ms instead of the example's 500 ms, one retransmission timeout on a heartbeat can start an election.

| election timeout | trials | over 3 s | longest |
|---|---|---|---|
| 500 ms | 204 | 14 | 6.7 s |
| 300 ms | 257 | 1 | 3.3 s |
| 200 ms, before [the fix of a lost check](lost-etcd-check.md) | 421 | 2 | 16.5 s |
| 200 ms | 212 | 0 | 2.6 s |

These are the tester's trials, on a machine with a load average of 40 or more on 32 cores, with etcd's data in memory.

**Why it was undone.** An election needs syncs, so a short timeout suits a slow disk less. With each sync of all three members delayed, the first write after a pause of the leader took this long (6 trials each):

| delay of a sync | election timeout 200 ms | 500 ms |
|---|---|---|
| 100 ms | 0.7 to 1.1 s | 1.0 to 1.3 s |
| 200 ms | 1.1 to 2.2 s | 1.4 to 2.4 s |
| 300 ms | 1.5 to 7.3 s | 2.0 to 3.4 s |

Another tester (a model) then delayed the syncs by 400 ms and stopped the machine with the primary and etcd's leader. In 3 of 3 trials etcd elected nobody for 40 s, and every session
ended, where 500 ms gave a takeover in 4 to 6 s. That is worse than the stall.

**Test.** `test_lossy_machine_with_a_member_and_the_etcd_leader_is_replaced_in_time` is allowed to fail. It failed 10 of 10 runs on a busy machine.
