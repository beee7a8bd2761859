# Indexes and CHECK constraints of 0.1.0 made valid writes fail after the upgrade

**Found by** two independent testers of the operator's tools (models).

**How it showed.** Every write failed with 2201B on a table whose index or CHECK used `\p{L}`. A row under `CHECK (email = lower(email))` could
not be updated. `ON CONFLICT (lower(email))` failed with 42P10 once the rebuild had given that index `COLLATE "C"`.

**Cause.** Expressions are stored as text. 0.1.0 evaluated them with RE2 and ASCII rules, and only indexes had a version.

**Fix.** A CHECK that depends on the locale now has a version entry too. The first write to a table with an outdated index or CHECK
translates RE2's syntax in their literal patterns; a Unicode class becomes its exact ranges, because `[[:alpha:]]` is a different set. It
then validates the CHECK. One that only passes by ASCII rules gets `COLLATE "C"`, and one that passes by neither becomes `NOT VALID`, each
with a warning. An `ON CONFLICT` that matches no index is matched again with `COLLATE "C"`. Accepting RE2's syntax in all patterns was
rejected, because PostgreSQL refuses it, also in a dump.

**Cost.** One scan, which blocks writers, for each existing CHECK with a case mapping or a regular expression.

**Tests.** `tests/compatibility/test_released_definitions.py`, on a backup that 0.1.0 wrote. The translation has since moved to
[the upgrade of definitions](stored-text-read-by-new-rules.md), which covers views, defaults and time literals too.
