# Requests wait 30 s for a pair that was killed and abandoned

**Found by** an independent tester (a model): 15 s after `holdfast_abandon_pair` under load, 8 of 12 clients were still blocked.

**How it showed.** In a second run, the one blocked client was in an `INSERT`, not in a login. Single statements after the kill of a pair gave this:

| request for a shard of that pair | result |
|---|---|
| Sent before the abandonment has ended | The connection ends after 30 s. |
| A named prepared statement with the key as a parameter, just after it | The same. 1 s later it succeeds, unless etcd is down. |
| Any other statement after it, also on a new connection | It succeeds at once. |

No acknowledged transaction was lost or partial on the remaining pairs.

**Cause.** A request that the gateway has sent to a pair ends only with a reply or after `unavailable_timeout`, and the pair's removal does not shorten that.
`RoutedSession::choose_pair` sends a prepared statement to the last known owner of its key, even one without a primary, until the fleet directory or a redirect names another.

**Still open.** No fix was built. `choose_pair` could skip an owner without a primary, but that would also reroute the requests of every ordinary takeover.

**Test.** `test_prepared_statement_avoids_a_killed_and_abandoned_pair`, which is expected to fail.
