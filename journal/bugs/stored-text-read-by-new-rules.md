# Definitions of both releases changed their values, or failed, after the upgrade

**Found by** independent testers of the operator's tools and of the fixes (models).

**How it showed.** `DEFAULT interval '02:30.0'` became 60 times shorter, `'2024-01-15-10:30'` failed with 22007, and `'^l(?i)ate'` with 2201B.
An index on `extract(hour FROM NULLIF(day, cancelled_at))` made every insert fail.

**Cause.** A definition is stored as text, and corrections to the input of values, to regular expressions and to NULLIF also applied to
stored text. The released programs show what that text meant:

| Text | 4c65a43 | c5539ba | PostgreSQL |
|---|---|---|---|
| `time '10:30.5'` | 10:30:00.5 | 00:10:30.5 | 00:10:30.5 |
| `'2012-06-01 12:00 MSK'` | +03 | +04 | +04 |
| `interval '02:30.0'` | 02:30:00 | 02:30:00 | 00:02:30 |
| `timestamp '2024-01-15-10:30'` | midnight | midnight | error |
| `NULLIF(date, timestamp)` | timestamp | timestamp | date |

**Fix.** A definition now has a flag for text that this program wrote. One without it is bound once more when it is read, with the releases' rules
for input, and the text is edited where the result differs: a literal gets the canonical text of its old value, a NULLIF a cast, and a pattern its
translation from RE2. The binder is needed because `'02:30.0'` may as well be a string. Queries, dumps and the catalog's functions all see the edited
text, and the definition's first change stores it. An edited index is rebuilt and an edited CHECK validated before the next write, because the second
release may have written rows under its own reading. The translation is now a parser of RE2's syntax that spells out each atom's flags.

The two releases store the same bytes for the first two rows of the table. But only c5539ba gave each constraint a catalog entry of its own. So a database
counts as 4c65a43's if a released constraint lacks that entry, and no released definition has a trace of c5539ba. My first version read this from the
present constraints and their ids. A tester of the fix (a model) showed that dropping the last old key then changed other tables' defaults. The change that
upgrades or drops a table now stores its traces.

A migration of the whole catalog at the first start was rejected: it needs a write before the first read, also while a pair cannot commit.

**Measured.** 3,719 random views of 4c65a43 and 1,162 of c5539ba, with time literals and patterns, were compared across the upgrade. 56 differed, all
patterns with a quantifier directly after a flag group, such as `a(?i)*`.

**Cost.** An old definition with a string literal and a digit, a pattern or a NULLIF is bound twice when a statement is planned, until it changes.
Listing `pg_attribute` over those 1,162 views took 0.24 to 0.43 s instead of 0.01 s in three runs on a busy machine.

**Still open.**

- A database of 4c65a43 without any key or CHECK constraint has no such evidence, and reads the first two rows as PostgreSQL does.
- If c5539ba ran on a database of 4c65a43 and created no constraint, it may have left no trace, and its own text is then read as 4c65a43's. The
  catalog is the same as after a direct upgrade, which is the likelier case.
- A pattern that is computed from more than [literals](constant-text-read-by-new-rules.md), or is part of SIMILAR TO, is not translated, nor is that quantifier.
  A pattern in a column is data, and a row does not record whose syntax it has. SIMILAR TO cannot spell a translation's flags and assertions, so the operator
  would have to be replaced, which was not attempted.

**Tests.** `tests/compatibility/test_released_definitions.py`, on backups that hold each release's own results. `test_ambiguous_input_keeps_its_meaning` is an
expected failure for the first and the last of the open cases.
