# Stored definitions read another field after a row type had lost one

**Found by** an independent tester (a model).

**How it showed.** After `DROP zone` and `ADD discount`, a view of `(ROW(1, 2, 100)::fares).price` returned 2. A view over a function that returns `fares` failed with 42703,
and after a dump it returned `discount` as `price`.

**Cause.** A constructor's arguments, a literal's text and a function's column aliases were stored by position.

**Fix.** A constructor and a literal store the numbers of their fields. Lowering and printing both adapt them to the present fields. A function's aliases are printed for its present columns,
and a dropped one, which nothing can read, no longer needs to exist.

**Remaining.** A constructor or a literal that was stored before this fix has no numbers. Whether a dropped field preceded its definition is unknown, so it stays positional until it is defined again.
A field that is added with a default is NULL in a stored literal, as in a constructor. PostgreSQL shows the default there until the table is rewritten.

**Test.** `tests/sql/scripts/dropped_fields.18.sql`.
