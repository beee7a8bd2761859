# Roles and privileges

## Problem

There was one user, from the nodes' options, so every application held the credentials that could drop
its tables and end any session.

## Ownership

| option | judgement |
|---|---|
| Every role may do all DDL and DML | Protects the roles, but not the data. |
| An owner for each relation, as in PostgreSQL | Needs the rights of each view's owner, `REFERENCES`, and checks in every cascade of DDL. Each forgotten check is a hole. |
| One owner of the schema (chosen) | DDL has one check, before any lock. The owner may read everything, so views and foreign keys need none. |

The price is that two teams cannot own different tables of one pair. Pairs are cheap.

## Where privileges are stored and checked

Privileges are in the role's catalog entry, not in the table's. So a GRANT invalidates no plan and
locks no table, and DROP ROLE is one erase. A plan lists the privileges that it needs, and is shared
by all roles. Each execution compares that list with the role's cached authorization, which is valid
while the catalog version is unchanged. The check reads the latest catalog instead of the snapshot:
a revocation must reach a transaction that stays open.

In nine alternating runs of a point SELECT on a loaded machine, the primary used 4.1 to 14.2 µs a statement
for the initial administrator and 5.1 to 20.1 µs for a role with a grant. The role was cheaper in five
runs, so the cost of the check is below that noise.

The initial administrator has no entry. Creating one would need a commit, and so a standby, before
the first login, and SQL could lock everybody out. Its statements skip the check.

`UPDATE` and `DELETE` always need `SELECT`, where PostgreSQL asks for it only if a column is read. The
stricter rule needs no tracking of columns, and nearly every such statement has a `WHERE`.

Reading a role can miss the buffer pool, so logins moved from the message handler to a task.

A role cannot change its own password. Role changes share one lock, and an application that kept such a
transaction open would block the administrator who wants to revoke it.

## What the first version missed

A cascade runs with the owner's rights, and its constraint violation printed the failing row to a role
that could not read that table. Details now contain values only with `SELECT`.
