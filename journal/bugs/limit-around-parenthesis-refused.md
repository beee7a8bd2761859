# LIMIT and OFFSET on two sides of a parenthesis were refused

**Found by** an independent tester (a model).

**How it showed.** `(SELECT … LIMIT 2) OFFSET 1` failed with 42601, "multiple limit options not allowed". PostgreSQL reads it as one query with both clauses.

**Cause.** libpg_query gives the limit option of a plain LIMIT or OFFSET a value other than 0, and its grammar takes that for a second `WITH TIES`. The library is Debian's build, so we cannot change its grammar.

**Fix.** After exactly that error, the script is parsed again with `UNION SELECT 0` after each such parenthesized query, which gives the outer clauses a node of their own.
The conversion removes that node, merges the clauses, refuses a repeated one, and maps locations back to the original text. A subquery would be simpler, but
wrong: it applies the limit before the offset, and returns one row instead of two.

**Cost.** Such a script is parsed twice.

**Checked.** 3,000 random nestings of these clauses in 9 kinds of statement. None differed from PostgreSQL in its rows or in a syntax error.

**Test.** `tests/sql/scripts/parenthesized_limits.sql`.
