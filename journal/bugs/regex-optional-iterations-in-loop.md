# An optional group inside a loop captured wrongly, or aborted the primary

**Found by** an independent tester of values and functions (a model).

**How it showed.** `regexp_match('12A,,', '^(?:(.+?)?,)*$')` aborted the primary with a failed `vector::at`. Three attempts stopped all three
nodes. With a greedy group the same pattern returned wrong captures.

**Cause.** To divide a match among the iterations of `x{0,n}`, the matcher runs the remaining iterations backward. Every iteration's skip
transition led to one shared end state, so that run could pass through the skip of an earlier iteration, leave the repetition, and come
back through the enclosing loop. It then reported offsets at which no suffix starts, and the division needed more iterations than exist.

**Fix.** With captures, the automaton nests the iterations as `(x(x)?)?`. Each suffix is then a fragment that no path leaves. Indexes on the
functions that return groups get a new function revision, so they are rebuilt. The revision is now that of the index's own parts, because one
global number would have rebuilt every index on `lower`.

**Cost.** One more state for each optional iteration with a capture. Not timed.

**Tests.** `tests/sql/scripts/regexp_positions.sql`, and `test_groups_match_postgres`, which compares seeded nested patterns with PostgreSQL.
