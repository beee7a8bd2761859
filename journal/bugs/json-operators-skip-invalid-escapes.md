# `json` operators accept an invalid escape in a string that they do not read

**Found by** a comparison with PostgreSQL 18.

**How it showed.** `'"\ud800"'::json ->> 0` is NULL. PostgreSQL gives 22P02.

**Cause.** Both accept a lone surrogate or `\u0000` in `json` input. PostgreSQL's operators then decode every string of the document, and Holdfast's only those that they compare or return.

**Still open.** No fix was built. A write computes the old index entries of its row, so with the error, a stored row under an index on `document ->> 'key'` could be neither updated nor deleted.
A function cannot tell whether it computes an index entry, and a stricter variant for queries would no longer match such an index.

**Test.** `test_result_matches_postgres[unread_json_surrogate]`, which is expected to fail.
