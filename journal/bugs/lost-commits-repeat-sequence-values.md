# A pair repeated sequence values after a forced promotion or a power loss

**Found by** an independent tester (a model), and the power loss by reading.

**How it showed.** An application stored the result of `nextval` on another pair. The pair that had returned it went back to an earlier counter, and returned it again.

**Cause.** A promoted spare lacks the counter's last changes, and no other pair knows them. And a reply in an open transaction only started the sync of the counter.

**Fix.** A promoted pair abandons its share of the values. A verified pair halves its own share, commits that, and hands over the other half with its positions, beyond which nobody has used that half.
The share is a counter of each pair and not a change of the shard map, because a primary cannot coordinate a transaction without a gateway. `nextval` reads the share again after it has drawn, so the split needs no lock.

A reply that follows `nextval` without a commit now waits until the counter is in both logs, or without a standby in its own.

**Rejected.** A gap after the promotion: nothing bounds the lost values. Ranges leased from another pair: `nextval` would depend on that pair in normal operation. Logging 32 values ahead, as PostgreSQL does:
it still needs the wait whenever the reserve is used up, and leaves gaps after each restart.

**Bounds.** The shares left three cases. If every pair was promoted at once, there was no donor. A new increment assigned the abandoned values to pairs again.
And `last_value`, and so `pg_dump`, lacked the position in the abandoned share (found by an independent tester).

Now `nextval` returns no value beyond a bound that it has announced to the other pairs, and a pair that has lost commits continues after the furthest bound of any. The bounds grow by an eighth
of the values so far, and by at least 4,096, so `nextval` rarely waits. It waits for a silent pair once, for 1 s, and that pair gets the bound later. So `nextval` depends on no pair, and the shares remain for that interval.
Carrying each connection's `currval` to its other pairs was rejected: it misses a value that another connection of a pool stores.

**Still open.** A pair that returns values while it reaches no other, and is then promoted, leaves the last two cases. If all pairs lose a bound, they repeat only values that no row has.
`test_last_value_is_beyond_the_values_of_an_isolated_pair` shows the first, and is expected to fail. No surviving disk has anything that bounds those values, so a fix has two choices:
either `nextval` fails at its bound while the other pairs are down, or each such promotion gives up the rest of the sequence's range.
An attempt took the first: `BoundAnnouncer` repeated a batch until another pair had answered. With the other of two pairs down, `nextval` on a healthy pair then blocked at its bound until `statement_timeout`.
That turns the outage of one pair into an outage of the other's inserts, to protect against the further loss of both of its members, so it was not kept.

**Cost.** Each promotion halves one pair's share and wastes another's. A statement that draws a value in an open transaction takes one log sync longer.
A promotion also skips up to 4,096 values, or an eighth of those so far.

**Test.** `tests/distributed/test_unique_values.py`, `test_sequence_bounds.py`.
