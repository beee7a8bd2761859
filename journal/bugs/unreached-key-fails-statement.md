# A shard key or a subquery in a branch that was not taken failed its statement

**Found by** an independent tester (a model).

**How it showed.** `CASE WHEN $1 ~ digits THEN (SELECT ... WHERE k = $1::int) END` failed with 22P02. So did a keyless subquery behind `OR` with its own error.

**Cause.** Keys and fragments are evaluated before the statement.

**Fix.** An invalid key of a subquery selects no pair, and fails again if the statement reaches it. In a statement with subqueries, a fragment's data error follows its rows, and is thrown by the reader that gets there. A key outside a subquery still fails at once: otherwise a missing setting could give an empty result on a pair without rows.

**Test.** `tests/distributed/test_key_evaluation.py`, `tests/distributed/test_fragments.py`.
