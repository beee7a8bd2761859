# Enum values

## Problem

Comparison, hashing, key encoding and output take a type id and no catalog, and also run on background threads. An enum needs an
order and labels, and `ADD VALUE … BEFORE` changes the order under existing indexes.

## Options

Only the last was built, so there are no measurements.

| Option | Cost |
|---|---|
| The label's OID, as in PostgreSQL | Every comparison and output needs the catalog, and index keys do not sort as bytes. |
| The label's position | Output needs the catalog, and a new label in the middle rewrites every table. |
| A sort key and the label, as one string | A value is as large as its text plus about two bytes. `RENAME VALUE` would rewrite tables, and is refused. |

Sort keys are fractions, so there is always one between two others. The type's OID is computed from the id of its definition, so
code without a catalog still recognizes an enum and its array type.

Only input needs the catalog. `parse_text_value` throws for an enum, so an input path that was overlooked fails instead of
storing a label without a key. An enum literal stays a constant of its plan, because an invalid label must fail even if no row is
read, and partial indexes match constants. A statement that cycles through more than eight labels as literals is therefore planned
again; one with parameters is not.

## What failed

All enum types share one `TypeInfo`, and the check of foreign key types compared those. It accepted a key between two different
enums until the comparison with PostgreSQL showed it. That comparison also refuted the guess that a binary enum array must carry
the right element OID: PostgreSQL ignores it for user-defined types.
