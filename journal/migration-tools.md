# Migration tools

## Problem

ActiveRecord, Alembic on SQLAlchemy 2, Knex, TypeORM, Sequelize and Drizzle failed before or while reading the schema. To find
the causes at once, each tool ran two migrations on PostgreSQL 15 with `log_statement = all`, and the log was replayed on Holdfast.

| Tool | Missing, besides enum types |
|---|---|
| Knex | `information_schema` |
| TypeORM | `information_schema`, `CREATE EXTENSION "uuid-ossp"`, `pg_matviews`, a database name in `regclass` input, quotes in `regtype` input |
| Sequelize | `information_schema`, `pg_statio_all_tables`, `DO` |
| Drizzle | `information_schema`, `CREATE SCHEMA`, `pg_opclass`, `indclass`, `pg_sequences`, `pg_user`, `pg_policies`, `pg_stat_user_indexes`, `regtype[]` input |
| ActiveRecord | `IntervalStyle` iso_8601, `regprocedure`, `CREATE EXTENSION plpgsql` |
| Alembic | `pg_opclass`, `indclass`, `pg_collation_is_visible` |

A replay shows only errors, and only the first of each statement. So the tests run each tool on both servers and compare the
schemas that it reflects.

## Decisions

**Generated rows instead of SQL views.** PostgreSQL defines `information_schema` in SQL. That needs domains, `aclexplode`, role
membership and record-returning helper functions, none of which anything else uses. Row generators read the stored definitions.

**Constants are printed as PostgreSQL prints them; other expressions are not.** Tools take a default apart with regular
expressions, and Holdfast printed `(-1)` for `'-1'::integer`. The first version printed constants with fixed settings. The
comparison then showed that ActiveRecord dropped an interval default from `schema.rb` without an error, because it parses only the
session's iso_8601. Printing implicit casts too, as in `(price >= (0)::numeric)`, would need a printer for bound expressions. No
tested diff depends on that, so it was not built.

**One form of `DO`.** Sequelize wraps `CREATE TYPE` in a block that ignores `duplicate_object`. A general handler needs a
subtransaction inside a statement. `CREATE TYPE` and a single `ADD CONSTRAINT` detect a duplicate before they write, so they need none.

**Extensions are recorded, not just accepted.** Otherwise a dump would call `uuid_generate_v4` without creating its extension,
and PostgreSQL could not restore it.

**The cast from `interval` to text is stable.** With a second `IntervalStyle`, an index on that cast would get entries that depend
on the writer. New ones are refused. Queries ignore an existing one, and a session with iso_8601 cannot write its entries.
