# A subscription dropped updates and deletes of rows whose identity it had rounded

**Found by** an independent tester (a model).

**How it showed.** With `timestamp` on the publisher and `timestamp(3)` on the pair, inserts arrived and later changes found no row. A `bit(7)` column did the same with equal schemas, and a preloaded `24 hours` was not found for `1 day`.

**Cause.** The search cast its value to the type without its modifier, which for `bit` means one bit. Intervals, `jsonb`, ranges and arrays were compared as text.

**Fix.** The cast has the modifier. Because it truncates strings that an assignment refuses, those are also compared at full length. The other types use their equality.

Equality alone failed `test_every_kind_of_change_is_applied`, which has rows with both `1 day` and `24 hours`. So the search prefers the row with the same text.

**Cost.** Without a key, a table with such a type is scanned to its end for each change.

**Test.** `test_rows_with_rounded_values_are_found`, `test_equal_values_match_and_truncated_ones_do_not`.
