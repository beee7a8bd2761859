# A float's cast to text was refused in an index

**Found by** an independent tester of queries (a model).

**How it showed.** `CREATE INDEX ON speeds ((speed::text))` failed with 42P17, also in a restore of PostgreSQL's dump.

**Cause.** The text depends on `extra_float_digits`, so the cast is stable. PostgreSQL calls it immutable, and lets a session with fewer digits miss its entries.

**Fix.** In an index, a conflict target and a generated column, the binder selects an immutable cast that always gives the shortest exact text, as the default setting does.

**Cost.** A query's cast is the stable one, so no query reads such an index. Matching it would need plans that depend on the setting.

**Test.** `tests/sql/scripts/stored_casts.sql`.
