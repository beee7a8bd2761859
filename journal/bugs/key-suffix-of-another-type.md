# A char(n) comparison on a varchar key column missed rows

**Found by** an independent tester of queries (a model). An `UPDATE` changed 1 of 3 rows whose last key column differed from the
`char(4)` operand in trailing spaces.

**Cause.** A scan skips keys that do not end with the encoding of a required value. It encoded the value with the column's type, although
the comparison had the type `bpchar`, under which other bytes are equal.

**Fix.** The scan uses that hint only if the comparison and the column have one type family. Such a scan now decodes every key of its range.

**Test.** `tests/unit/sql/scripts/key_comparisons.txt`.
