# Partitions are tables, and domains are erased

Neither alternative below was built, so there are no measurements.

## Partitions

Partitions could share their parent's tree, since a B+tree gains little from being split. But applications partition in order to drop or
detach old rows at once, and give partitions their own indexes. So each is an ordinary table, and the binder expands the parent.

Pruning happens at execution, so that one cached plan serves all parameters. The price is a table lock on every partition.

## Domains

Comparison, hashing and output take a type id and no catalog, as for [enums](enum-values.md). A domain's own id would need the catalog
in all of them. So a domain is a relation with one column, which reuses the code for defaults, constraints and dependencies, and the
resolver replaces it with its base type. Only columns and casts remember it, and test its constraints.

The same mechanism names user-defined range types, over three built-in ones.

## What failed

- A REPEATABLE READ statement may use an outdated definition of a relation that it does not write. A domain counted as such a relation,
  so an insert missed a constraint that had just been added.
- `COPY` locked only the parent, and wrote into a partition that another transaction was truncating.
