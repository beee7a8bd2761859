# `json` operators accept an invalid escape in a string that they do not read

**Found by** a comparison with PostgreSQL 18.

**How it showed.** `'"\ud800"'::json ->> 0` is NULL. PostgreSQL gives 22P02.

**Cause.** Both accept a lone surrogate or `\u0000` in `json` input. PostgreSQL's operators then decode every string of the document, and Holdfast's only those that they compare or return.

**Still open.** The operators and `json_extract_path` were changed to decode every string of a document that has a `\u`. That gave PostgreSQL's errors, but broke tables in which 38efb546 had stored
`{"kind":"a","note":"\u0000"}`:

- Under an index on `document ->> 'kind'`, the row could be neither updated nor deleted, because a write computes its old entries.
- Under an index on a PL/pgSQL function with that operator, the rebuild after the upgrade failed, and with it every write to the table, also of other rows.

A lenient variant for indexes and routines was not built. The index would then admit a new such row, which PostgreSQL's rejects, and that row would fail every later query that applies the operator to it.

**Test.** `test_result_matches_postgres[unread_json_surrogate]`, which is expected to fail.
