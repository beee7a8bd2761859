# The arguments of EXECUTE were evaluated outside the transaction's isolation

**Found by** an independent tester (a model).

**How it showed.** Two SERIALIZABLE transactions began with `EXECUTE book(find_free_seat())`, and both sold seat 1.

**Cause.** The arguments are a step of their own, which had the scope of a description: a snapshot without locks, unless an earlier query had fixed
the transaction's mode.

**Fix.** That step is a query of the transaction, unless all arguments are literals. The exception keeps an autocommit `EXECUTE` of a
query on a snapshot.

**Cost.** Such a query with a computed argument takes locks at SERIALIZABLE.

**Test.** `tests/sql/test_execute_arguments.py`.
