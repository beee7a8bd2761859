# A condition below an aggregate made a statement skip pairs

**Found by** an independent tester (a model).

**How it showed.** `FROM customers c, LATERAL (SELECT count(*) FROM orders o WHERE o.k = c.id AND o.k = 1) s` returned only the customers of one pair. A `DELETE` removed wrong rows.

**Cause.** The search for shard keys took the conditions of a derived table as facts about outer columns. An aggregate without `GROUP BY` returns a row even if they are false.

**Fix.** Such a query contributes no facts. The same mistake applied its conditions to the subqueries in its own outputs, and any query's to those in `LIMIT`. They now get only the outer facts.

**Test.** `tests/distributed/test_shard_keys.py`.
