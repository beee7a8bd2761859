# PostgreSQL's dump of jsonb_extract_path was refused

**Found by** an independent tester of clients and dumps (a model).

**How it showed.** A view or a constraint with that function could not be restored: 0A000.

**Cause.** PostgreSQL prints the path as `VARIADIC ARRAY[…]`.

**Fix.** The parser expands such an array for the path functions.

**Test.** `tests/sql/scripts/expression_types.sql`.
