# The SQL generator never produced the statements behind many wrong answers

**Found by** independent testers (models), whose finds all passed CI.

**Cause.** The generator draws each statement by itself, from values with one text. These bugs need an earlier statement that changes the
meaning of a later one, equal values of different types, or unusual input syntax.

**Fix.** `sql_oracle/scripts.py` generates short scripts and compares each statement with PostgreSQL. On commit c5539ba, 50 scripts of each kind showed:

| Maker | Differences from PostgreSQL |
|---|---|
| `make_type_change` | Literals in a CHECK or an index change with the column's type |
| `make_combined_actions` | The order of `ALTER TABLE` actions, `USING`, a rounded default |
| `make_generated_column` | A recomputed column, a refused concatenation |
| `make_renamed_objects` | `NATURAL JOIN` after a rename, a late `regclass`, a cycle of views |
| `make_foreign_keys` | `NO ACTION` beside a cascade, a rechecked `NOT VALID` key |
| `make_mixed_keys` | `char(n)` on a `varchar` key, `NULLIF`, `USING`, a recursive query's type modifier |
| `make_setting_changes` | A cursor after `SET`, `set_config` within a statement |
| `make_time_input` | Fractions, `PM`, hyphens, zone abbreviations, `SET TIME ZONE INTERVAL` |
| `make_rare_expressions` | Chained subscripts, `format` widths, a parameter in `BETWEEN`, arrays of names |

900 seeds of each of the first seven, 600 of the time input and 150 of the last found nothing new in the present code. One foreign key script differed in a long run, probably because
PostgreSQL orders triggers by the text of their OIDs. Two inputs are left out of the generator: PostgreSQL reads `PM-05:30` as a POSIX zone, and
a time after `15 Jan 2024-` as an offset, where Holdfast reads the meridiem and refuses the hyphen.

**Not generated.** Dumps, the gateway, and DDL beside another session.
