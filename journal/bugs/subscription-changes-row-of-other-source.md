# A replicated DELETE removed a row of another source

**Found by** an independent tester (a model).

**How it showed.** The pair had the key `(site, id)`, and the publisher `(id)`. Deleting id 1 removed the pair's own row with that id.

**Cause.** Without a usable key, the search took any matching row. That is right only if the matches are equal rows.

**Fix.** Several matches are an error, unless the replica identity is FULL and the local key has no replicated column. PostgreSQL refuses every such change; a sole match is still applied here, so a subscriber may add its partition key to the primary key.

**Test.** `test_change_that_matches_rows_of_two_sources_is_refused`.
