# Two corrections of the binder broke stored indexes, constraints and views

**Found by** an independent tester of the fixes (a model), before a release.

**How it showed.** On data of the last release, an index on `NULLIF(day, cancelled_at)` missed a row and admitted a duplicate. A view with that
expression returned a `date` in a `timestamp` column, and a CHECK on its hour refused every write. A recursive view whose terms have different
type modifiers failed with 42804.

**Cause.** Definitions are stored as text. NULLIF now keeps its first argument's type, and recursive terms must agree in their modifiers, and
both rules also applied to stored text.

**Fix.** An index with a NULLIF of two non-literals has a new revision, and its rebuild resolves the key types again. The upgrade of a CHECK
adds the cast that used to be implicit. A view casts an output to the type of its stored column, and skips the comparison of modifiers.

**Cost.** Such indexes are rebuilt, and such constraints validated, once, whatever their types.

**Still open.** The dump of such a recursive view is refused by both servers until the view is replaced. The NULLIF inside larger expressions
was [fixed later](stored-text-read-by-new-rules.md).

**Tests.** `test_nullif_of_two_time_types_keeps_its_meaning` and `test_recursive_view_with_two_type_modifiers_is_readable`.
