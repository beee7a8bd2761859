# A column of type name lost its collation

A column stored `Collation::kDefault` both for "no COLLATE clause" and for `COLLATE "default"`. These differ only for `name`, whose own collation is `C`.
An expression had the same ambiguity between "no collatable operand" and "operands of the default collation". Both are now optional values.
Test: `collations.18.sql`.

Three differences from PostgreSQL 18 were traced with it:

| Difference | Cause | Decision |
|---|---|---|
| `date_trunc('day', t, 'GMT')` in Europe/Dublin | That zone used GMT as standard time, and now as negative daylight saving time. PostgreSQL then takes the abbreviation for the whole zone | Matched. An index on such a call no longer serves queries; `'UTC'` does |
| `max(c \|\| p)` over conflicting collations succeeds in PostgreSQL | Only with one row: it fails at the first comparison | Kept. Holdfast gives the same 42P22 before it reads rows, as documented |
| `CREATE TABLE AS SELECT CASE WHEN true THEN plain ELSE c END` | PostgreSQL takes the collation after constant folding, and gives `C` only `WITH NO DATA` | Kept at first, and [matched later](created-table-ignores-folded-case.md) |
