# Indexes on functions that change

## Problem

`lower`, `ILIKE` and character classes moved from ASCII to Unicode (ICU). An index that 0.1.0 built on `lower(email)` has the key
`mÜller`. A lookup would miss the row, and a DELETE would leave its entry.

## Options

| Option | Verdict |
|---|---|
| Keep ASCII rules for old indexes | Queries and `ON CONFLICT (lower(email))` would no longer match them, and RE2's matches cannot be kept. |
| Rebuild all at startup | Delays recovery by the size of the tables, and needs a transaction without a session. |
| Ignore for reads, rebuild at the table's next write | Chosen. It is ordinary transactional DDL, so mirroring and takeover need nothing new. A rollback repeats the work. |

The version is a catalog entry of its own, so no stored record changed. It includes ICU's Unicode version, which makes a library
upgrade safe too. Only indexes that call a listed function have one, so `WHERE status = 'held'` is never rebuilt.

A unique index may hold both `müller` and `MÜLLER`. Failing would block every write to the table, including the repair, so that
index gets `COLLATE "C"`, which is what it meant.

Below U+D800, 57 code points differ from PostgreSQL 18 in a class or a mapping. It has Unicode 16, and Debian 12's ICU has 15.
