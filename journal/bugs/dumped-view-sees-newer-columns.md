# A dumped view could return a newer column under another name, or not be restored

**Found by** an independent tester of clients and dumps (a model).

**How it showed.** After ADD COLUMN, the restored copy of `SELECT * FROM trains, (SELECT count(*), count(x) …) totals` had the new column in place of the first count.
A view with `public.seats.seat` or `ONLY (seats)` could not be restored.

**Cause.** A dump hides newer columns by expanding stars and giving the table aliases. A star over two equal names has no expansion, and was left as it was. An alias
invalidates references with a schema.

**Fix.** If a star cannot be expanded, the table is replaced by a subquery of its original columns. That is not the general form, because it would lose the primary key on which
a GROUP BY may rely. References to an aliased table lose their schema.

**Open.** A column that is named after an enum type takes the type's new name in a dump after `ALTER TYPE … RENAME`. Adding an alias needs the end of
the select item, which the syntax tree lacks.

**Test.** `tests/dump/test_changed_views.py`.
