# The pairs bound one statement to different definitions

**Found by** an independent tester (a model).

**How it showed.** While a statement without a shard key waited, DDL added a table earlier in `search_path`, or replaced or overloaded a function. An UPDATE changed a part of two tables, and a query read integers as text, which crashed the primary.

**Cause.** Each pair binds the text itself, and only DDL was compared.

**Fix.** The pairs compare a hash of the statement's tables and routines, and of the column types of its gathered rows. A difference gives 40001.

**Test.** `tests/distributed/test_concurrent_bindings.py`.
