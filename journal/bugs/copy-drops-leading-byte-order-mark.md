# A restore dropped a U+FEFF at the start of a table's first value

**Found by** an independent tester of clients (a model).

**How it showed.** After `pg_dump` and `pg_restore`, `'\uFEFFBER'` was `'BER'`, without an error. PostgreSQL stores such a value whenever it
loads a spreadsheet's CSV file.

**Cause.** COPY FROM skipped a byte order mark in every format, and neither PostgreSQL nor Holdfast escapes it in a dump.

**Fix.** The mark is data where a dump could have written it: the text format, no header, LF line ends, and a string or enum as the first column. An
editor's file is the same bytes, so that case sends a warning that names the column and the remedy. Everywhere else the mark is skipped,
and CSV output quotes a first field that starts with it.

The first version ignored the line ends, and `test_equivalent_files_load_the_same_rows` failed on a file as Windows saves it.

**Rejected.** Escaping the mark in COPY TO does nothing for PostgreSQL's dumps. Recognizing a restore by its empty `search_path` would
still change the value in a `COPY TO` piped into a `COPY FROM`.

**Still open.** PostgreSQL's CSV output without a header does not quote the mark, so it is skipped as a spreadsheet's is.

**Tests.** `tests/dump/test_stored_values.py`.
