# Text search of a large value aborted the primary

**Found by** an independent tester (a model).

**How it showed.** `to_tsvector(text)` of 1.5 MB, or a phrase query with 8,192 prefix operands, stalled all requests until the primary aborted. `jsonb_object_agg` of millions of keys stalled them for up to 9 s.

**Cause.** Only immutable scalar functions got a background job. The parser and the matcher checked no interrupts, and the matcher inserted positions into a sorted vector one at a time.

**Fix.** Both check for interrupts, and the matcher sorts once. The stable text search functions, `unaccent`, the trigram operators, the JSON constructors and the results of the JSON and range aggregates read the session first, and give the rest of a large computation to a job.

**Test.** `test_text_search_ends_at_its_timeout` in `tests/fault/test_long_steps.py`. For the aggregates, that file checks only the results, because their stall shows only as time.
