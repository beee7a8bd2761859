# ON CONFLICT did not find a partial index with a time literal

**Found by** an independent tester of transactions (a model) after a type change, and without one by a developer's random comparison with PostgreSQL (a model).

**How it showed.** `ON CONFLICT (id) WHERE sold_at >= '2020-01-01'` failed with 42P10 for an index with the same predicate, if the column was a
`timestamptz`, or a `date` that had been a `timestamp`.

**Cause.** A literal whose value depends on `TimeZone` or `DateStyle` stays a call in a plan, because sessions share plans, and a proof needs constants.
And a proof compared values of one type only.

**Fix.** In a conflict target such a literal is a constant, and the plan serves only statements with the same two settings. A proof looks through the cast of
a date to a timestamp. It also compares the elements of `<> ALL`, because NOT IN [keeps its array's type](altered-type-keeps-shorthands.md) when the column changes.

**Cost.** Such an upsert has a plan for each time zone, and the cache keeps 8 for a statement.

**Test.** `tests/sql/scripts/conflict_predicates.sql`.
