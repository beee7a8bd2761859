# Most of PostgreSQL's zone abbreviations were invalid input

**Found by** an independent tester of queries and DDL (a model).

**How it showed.** A timestamp in `IST` failed with 22007.

**Cause.** The table had 34 abbreviations.

**Fix.** It has those of PostgreSQL 15's default set.

**Test.** `test_zone_abbreviations_match_postgres`.
