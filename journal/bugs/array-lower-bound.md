# An array from an int2vector started at 1 once it was stored or combined

**Found by** an independent tester of queries (a model).

**How it showed.** `('7 8'::int2vector::int2[] || 9::int2)[0]` was NULL instead of 7, as was `columns[0]` after such an array had passed through a table, a CTE or a CASE.

**Cause.** A value had no lower bound. The binder tracked it through casts and subqueries only.

**Fix.** An array value has a flag for the lower bound 0, and the binder's tracking is gone. The flag is part of equality, of keys and of the stored
form, and the text and binary formats carry it, as in `[0:1]={7,8}`, so that a dump keeps it. No function makes another bound, so input with one is still 0A000.

A tester of the fix (a model) showed that a released CHECK or generated column on `vector::int2[]` then disagreed with its rows. The upgrade of a
table's definition now adds a full slice to such a cast, which starts at 1. A view gets PostgreSQL's bound.

**Cost.** A new tag in the stored form and a new terminator in keys, only for such arrays. An earlier release's index on a column of a vector type is rebuilt once.

The order of such arrays was [corrected later](zero-based-array-sorts-last.md).

**Tests.** `tests/sql/scripts/array_bounds.sql` and `test_copy_keeps_the_lower_bound_of_an_array`.
