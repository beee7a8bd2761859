# The arguments of EXECUTE were evaluated outside the transaction's isolation

**Found by** an independent tester (a model).

**How it showed.** Two SERIALIZABLE transactions began with `EXECUTE book(find_free_seat())`, and both sold seat 1.

**Cause.** The arguments are a step of their own, which had the scope of a description: a snapshot without locks, unless an earlier query had fixed
the transaction's mode.

**Fix.** That step is a query of the transaction, unless all arguments are literals. The exception keeps an autocommit `EXECUTE` of a
query on a snapshot.

The first fix treated that step as a write. An independent tester (a model) showed that `EXECUTE report(1::bigint)` then ended the snapshot phase of a
transaction that only reads, and failed it with 40001. The step now counts as a `SELECT` of the arguments.

**Cost.** An autocommit query with a computed argument runs as it would in a transaction block, and so takes locks until its reads are large.

**Test.** `tests/sql/test_execute_arguments.py`.
