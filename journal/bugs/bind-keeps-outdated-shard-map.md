# A keyed query missed its row beside a shard move

**Found by** an independent tester (a model).

**How it showed.** In the extended protocol, a query with string literals returned no row for a key whose shard was moving: 471 of 3,190 times with 3,000 literals. With one literal, queries and updates failed with 0A000.

**Cause.** Bind analyzes such a statement again, in the same step as its Execute, and a step keeps the first shard map that it reads. That of the analysis came from an older snapshot than the rows,
and did not wait for the map version of a redirect.

**Fix.** The end of a description discards the step's map and its list of pairs, unless the step has operations to send or has thrown a routing signal.

**Cost.** One more read of the cached map for such a statement.

**Test.** `test_query_with_string_literals_finds_its_row_beside_moves`. It is a race, and failed in five of six cases without the fix.
