# `tsvector` and `tsquery` values had another order than in PostgreSQL

**Found by** a comparison with PostgreSQL 18.

**How it showed.** `'aaaaaaaa'::tsvector < 'b'` was true, and `ORDER BY` gave other rows. Words with a combining mark, such as the virama in Hindi, were split there.

**Cause.** Both types were compared by their binary format. PostgreSQL compares the sizes of its own representation first, and the lexemes of a query by a checksum.
Only the marks from U+0300 to U+036F continued a word.

**Fix.** Comparisons and sort keys use a key in PostgreSQL's order. Stored keys keep their bytes, because a primary key holds the only copy of its value. So the planner takes no range
and no order from an index on these types, or on a composite type, which can contain one. Range partitions keep the old order, which has placed their rows, and are not pruned.
Every mark and format character continues a word. Indexes whose expressions compare these types or split words get a new revision.

**Remaining.** PostgreSQL takes two queries for equal if they differ only in weights or prefix marks. Stored unique keys can hold both, so they stay unequal. The stems stay those of PostgreSQL 15,
such as `ad` for "added", which stored documents contain.

**Failed attempts.** All were built and run on data that the unchanged program or a release had written.

- Leaving the weights and prefix marks out of the comparison and the keys of a `tsquery` made `'a:A' = 'a'` true. But a stored index then missed its rows, and `REINDEX` failed with 23505 on a unique column that held both.
  A primary key on a `tsquery` read as NULL, because the stored row has no other copy of the value. A fix needs a new index revision, a rewrite of such tables, and a way to report duplicates.
- Routing by PostgreSQL's order sent `'aa'` to another partition than the one that stored it, so the primary key accepted it twice. A fix needs the order stored with each partitioned table, and old tables would keep theirs.
- Keeping a doubled consonant after an initial a, e or o, in `remove_participle`, gave PostgreSQL 18's `add` for "added". But a row that 38efb546 had written holds `ad`, so `words @@ to_tsquery('english', 'added')`
  no longer found it, in a generated column or in a plain one. An index can be rebuilt, but a plain column has lost its text, and `ad` is also the stem of "ads". No conversion can repair those values.

**Cost.** Ranges and `ORDER BY` on a composite type read the whole index or table.

**Test.** `tests/sql/scripts/search_order.18.sql`.
