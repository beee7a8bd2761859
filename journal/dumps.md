# Dumps

## Problem

`pg_dump` failed at its first `SET`, and so did restoring a dump of version 18. A server log of `pg_dump` 15 and 18 showed
what else was missing: 24 catalog relations, `tableoid`, ACLs, dependencies, reading a sequence, and qualified names under an
empty `search_path`. Holdfast reports version 15, so both clients send almost the same queries.

## Printing a view

A view is stored as its text, and binding hides the columns that its tables gained later. Printed as written, the text restores
wrongly: names are unqualified, `*` has more columns, a new column can capture a name or change a natural join, and the view's
column list is lost.

| Option | Outcome |
|---|---|
| Print the bound query, as PostgreSQL does | Not built. The binder folds constants and expands nested views, so the query no longer exists. |
| Print the syntax tree | Not built. It needs a printer for every clause, and the same facts from the binder. |
| Bind the text again, and replace the tokens at the locations that the binder records | Chosen. It also serves views that 0.1.0 stored. |

A view that groups by a primary key depends on a constraint that a restore creates after the rows. `pg_dump` resolves that
cycle only for a view with a `_RETURN` rule, so `pg_rewrite` and `pg_depend` show one.

## Returning the same schema

The test compares PostgreSQL's dumps of two copies: one restored directly, and one by way of Holdfast. For those to be equal,
clauses without effect are stored (`fillfactor`, `CACHE`, `USING hash`, operator classes, the `TRIGGER` privilege), and `EXTRACT`
and `AT TIME ZONE` keep their syntax.

A new field would have changed the encoding of every definition, and a second entry would cost every table lookup another read.
The new fields are in a trailing struct instead, which is omitted while it has its default value.

## Large schemas

`pg_get_constraintdef` decoded every table for each constraint, which made a dump quadratic. An entry now maps each constraint to
its table. In single runs on a busy machine, dumping 600 tables with 2,400 constraints went from 8.7 s to 1.5 s. Loading that dump
with `--clean` still takes 10 s; dropping a sequence reads every table's defaults.
