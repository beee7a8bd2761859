# Functions that returned another value than PostgreSQL, as the manual said

**Found by** a review of the manual's lists of differences.

| How it showed | Cause | Fix |
|---|---|---|
| `AT TIME ZONE zone` read `CST` from a column as Chicago's time in a Shanghai session, and from a parameter as China's | Only the variant that ignores the session can match an index | That variant stays only if the session's zone redefines no abbreviation, and the plan records the zone |
| `1e23::float8` was printed as 1e+23, and in PostgreSQL as 9.999999999999999e+22 | That text is exactly between two floats, and PostgreSQL does not rely on the rule for ties | Such a text gets more digits |
| `'["a", 1]' @? '-$[*]'` was NULL, and so was `exists` after an item and an error | Existence was derived from the full result | Lax mode has its own test |
| `unaccent` left most letters with a stroke or a hook, full-width forms and symbols | Its table was short | Compatibility decomposition, with a table of the exceptions |
| `to_tsvector` split `24/7`, `12/05/2027` and `~user` otherwise, and took `<` to `>` for a tag: 8% of 20,000 generated texts differed | Paths, tags and separators had approximate rules | `token_syntax` follows PostgreSQL's results |
| `position(B'' IN B'')` was 1 | The rule of strings | 0 |

An index on a changed function gets a new revision.

**Not fixed.** An index or a generated column reads abbreviations by the defaults, because two sessions must compute one key for a row. The order of `tsvector` and `tsquery` values is that of their stored keys,
also in primary keys.

**Test.** `tests/sql/test_rare_values.py`, `tests/sql/scripts/json_paths.18.sql` and `networks_and_bits.18.sql`.
