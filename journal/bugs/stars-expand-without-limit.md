# `ROW(w.*, w.*, ...)` took a node past its memory bound

**Found by** an independent tester of the limits (a model).

**How it showed.** 30,000 stars of a table with 1,600 columns, in 150 KB of text, took the primary past 2.7 GB under a `statement_memory_limit` of 64MB, and ignored the timeout.

**Cause.** The binder limited the columns of FROM items and of a select list, but not those of stars elsewhere, or of whole-row references.

**Fix.** One function expands both. It now counts their columns against `statement_memory_limit`, as those of FROM items are, and checks for interrupts.
PostgreSQL's limit of 1,664 fields in a `ROW` was my first idea, but many rows below it have the same effect.

**Cost.** With the default limit, a statement can expand 2 million columns. Just below that, the longest stall that I measured was 0.8 s.

**Tests.** `test_input_whose_cost_outgrows_its_size_is_refused[stars in a row]` and `[whole rows]`.
