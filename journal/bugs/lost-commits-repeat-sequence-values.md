# A pair repeated sequence values after a forced promotion or a power loss

**Found by** an independent tester (a model), and the power loss by reading.

**How it showed.** An application stored the result of `nextval` on another pair. The pair that had returned it went back to an earlier counter, and returned it again.

**Cause.** A promoted spare lacks the counter's last changes, and no other pair knows them. And a reply in an open transaction only started the sync of the counter.

**Fix.** A promoted pair abandons its share of the values. A verified pair halves its own share, commits that, and hands over the other half with its positions, beyond which nobody has used that half.
The share is a counter of each pair and not a change of the shard map, because a primary cannot coordinate a transaction without a gateway. `nextval` reads the share again after it has drawn, so the split needs no lock.

A reply that follows `nextval` without a commit now waits until the counter is in both logs, or without a standby in its own.

**Rejected.** A gap after the promotion: nothing bounds the lost values. Ranges leased from another pair: `nextval` would depend on that pair in normal operation. Logging 32 values ahead, as PostgreSQL does:
it still needs the wait whenever the reserve is used up, and leaves gaps after each restart.

**Still open.** If every pair is promoted at once, there is no donor. A new increment assigns the abandoned values to pairs again.
`last_value`, and so `pg_dump`, lacks the position in the abandoned share (found by an independent tester). A bound would need `nextval` to depend on another pair. Each of the three has an xfail test.

**Cost.** Each promotion halves one pair's share and wastes another's. A statement that draws a value in an open transaction takes one log sync longer.

**Test.** `tests/distributed/test_unique_values.py`.
