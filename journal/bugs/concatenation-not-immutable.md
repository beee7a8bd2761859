# Concatenating text and an integer was refused in an index or a generated column

**Found by** an independent tester of queries and DDL (a model).

**How it showed.** The statement failed with 42P17.

**Cause.** The polymorphic operator is stable, because the text of some types depends on settings. PostgreSQL inlines it as a cast before it checks.

**Fix.** The binder also replaces the operator with a cast to text, which has the volatility of its type.

**Test.** `tests/sql/scripts/expression_types.sql`.
