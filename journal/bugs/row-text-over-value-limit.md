# A stored value whose text exceeded 64 MiB could not be read or dumped

**Found by** two independent testers, of values and of the storage layer (models).

**How it showed.** A `bytea` of 33 MiB committed. Then a SELECT in text format, COPY TO and so `pg_dump` failed with 54000.

**Cause.** One limit served for stored values and for their text, which hexadecimal doubles. An array of quotes doubles once more in COPY.

**Fix.** The text of a row has its own limit, four times the value limit and 1 MiB, in replies, in array output and in COPY input. COPY TO
passes a long row on in parts, which become one CopyData message, because drivers parse each message as a row. Refusing such values when
they are written was rejected: it would not help the rows that are already stored.

**Cost.** One reply can hold 258 MiB on the primary, the standby and the gateway. Their memory limits still apply.

**Still open.** A row whose text is over four times its stored size, such as many large arrays of NULL, can still exceed the limit. No higher factor covers all rows: a timestamp in an array
can have 22 times its stored size, and each level of a composite type doubles its quotes. A row is one message, which both members and the gateway hold whole, so PostgreSQL's 1 GB would exceed the heap limit.
`test_row_with_a_long_text_is_dumped` is expected to fail.

**Tests.** `test_value_whose_text_exceeds_the_value_limit`. `test_input_past_a_fixed_limit_is_refused` expected 54000 for a result row of
80 MB, which is now within the limit; it expects that for 280 MB.
