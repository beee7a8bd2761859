# A stored timestamp literal with a zone name changed its value with the time zone data

**Found by** an independent tester of the operator's tools (a model), as a gap in [an earlier fix](index-on-other-time-zone-rules.md).

**How it showed.** After an update of `tzdata`, a unique index `WHERE departure < '2030-01-01 00:00 Asia/Almaty'` missed rows and admitted a duplicate. Defaults, checks and views moved too.

**Cause.** Only a literal that depends on the session was stored as its value. This one kept its text, and each primary read it with its own rules. An index's version covered only the zones of function calls.

**Fix.** A `timestamptz` literal, or an array of them, that names an installed zone is stored in UTC, as PostgreSQL stores the instant. For the definitions of earlier releases, which keep the name,
an index's version has the rules of each zone that a literal with a digit names.

**Limit.** Defaults, checks and views of earlier releases still follow the zone's rules. The rules under which they were created are not recorded,
so the instant cannot be recovered. `test_default_keeps_its_instant_when_its_zone_changes` is expected to fail.

**Cost.** Existing indexes with such a literal are rebuilt once.

**Tests.** `test_stored_literal_keeps_its_instant_when_its_zone_changes` in `tests/fault/test_time_zones.py`, and `IndexVersionTest.HasTheRulesOfAZoneInATimestampLiteral`.
