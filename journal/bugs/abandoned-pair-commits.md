# An abandoned pair acknowledged commits

**Found by** an independent tester (a model): 3 to 8 lost inserts in each of 4 runs.

**How it showed.** After `holdfast_abandon_pair` had returned, a pair whose nodes still ran, or had returned, committed what gateways sent it. That lasted 0.3 to 0.6 s, and without limit for a gateway without etcd.

**Cause.** Only the other pairs stored the new shard map. A gateway learned of the removal from the fleet directory alone.

**Fix.** The statement holds a lock on the first pair for 5 s before it changes the map, and that pair sends notices meanwhile. The abandoned pair then holds its commits until it knows the outcome.
A primary that may have missed the notices, because it is new or could not reply for 2 s, asks the first pair before its next commit. An abandoned pair refuses its open transactions with 40000, and stores the new map,
so that it redirects any gateway. See `engine/abandonment_monitor.h`.

Three other fixes were not built.

| fix | why not |
|---|---|
| A lease from the first pair | Every pair would stop with the first one |
| The abandoned pair as a participant of the change | It cannot vote without a standby, and one that returns later is not covered |
| Waiting until the gateways have the directory | Nobody knows the gateways, and one without etcd never gets it |

**Cost.** A commit in a distributed database reads the clock once more. After a takeover, commits wait for one query to the first pair, beside the admission of the standby, or for 1 s if that pair is silent. After a recovery or a stall, that is 2 s.

**What remains.** A pair that gets no notice and no answer from the first pair keeps serving a gateway with an outdated directory. It cannot tell that from an outage of the first pair, during which it must serve, so only a lease would close this.
The same holds if it was cut off during the 5 s without noticing, and that link returns later. Queries are not held, so such a gateway can read the pair's old rows until the pair has stored the map.

**Tests.** `tests/distributed/test_abandoned_pair.py`, for a running, a paused and a killed pair. `test_pair_that_cannot_reach_the_first_acknowledges_no_lost_insert` shows what remains, and is expected to fail.
In that test the pair receives the same messages as when it is paused and the first pair then fails, where it must commit. So no rule without a lease passes both.
