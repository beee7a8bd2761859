# Dates and zone abbreviations in input

## Problem

With `TimeZone = 'Europe/Dublin'`, `to_char` printed `08:00 IST`, and that text read back an hour early, as Israel's time. PostgreSQL 18
looks an abbreviation up in the session's zone first; 15 does not. Separately, `26-03-Jan` was stored as 2003-01-26, where PostgreSQL fails.

## Abbreviations

Input and `make_timestamptz` now search the session zone's history for the abbreviation's latest use before the given time.
Each thread builds that history once for a zone.

The first version changed only the parser, and 114 of 2,880 comparisons still differed, all of them literals. The binder folds a literal into the
cached plan if two probe sessions read it alike, and neither probe's zone had abbreviations. No set of probe zones covers them all, so the
second probe now rejects every abbreviation other than `Z`, `UTC` and `GMT`, and such a literal is read at execution.

| Option for `AT TIME ZONE 'IST'` and `date_trunc` | Result |
|---|---|
| Follow the session, and stay immutable, like PostgreSQL 18 | Two sessions would compute different index keys for one row |
| Follow the session, and become stable | Released indexes and generated columns with `AT TIME ZONE` could not be restored from a dump |
| Keep the default abbreviations, like PostgreSQL 17 (the first choice) | In a Shanghai session, `CST` meant China in input and Chicago in `AT TIME ZONE` |
| Use the defaults in indexes and generated columns, and a stable variant elsewhere | Built. Queries lost the index on `departure AT TIME ZONE zone`, so a serializable lookup in `test_time_zones.py` locked the whole table |
| The same, but a zone that comes from a column also uses the defaults (chosen) | Constants and parameters agree with 18, and a stored abbreviation agrees with 17. Only an index on a constant abbreviation no longer serves queries |

## Field order

A generator of three fields and two separators found that the reported date was one of several kinds that only Holdfast accepted: a month
name after two numbers, mixed separators, a three-digit second number (PostgreSQL's day of the year), and a six-digit year among spaces
(PostgreSQL's unseparated time). All now fail with 22007. After the change, none of 36,000 generated dates was accepted with another
result than PostgreSQL's.
