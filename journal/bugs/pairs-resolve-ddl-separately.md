# Concurrent DDL dropped a table on some pairs only

**Found by** an independent tester (a model).

**How it showed.** `DROP TABLE IF EXISTS a, b` waited for `b` on the first pair, while `a` was created and filled. The other pairs then dropped `a` too. Both statements succeeded.
A partition bound with `clock_timestamp()` differed between pairs.

**Cause.** Each pair resolves names and evaluates bounds itself, and nothing locks an absent name. The design had a comparison of the catalog changes, but the code had none.

**Fix.** The first pair sends a hash of the catalog entries that its statement has written, and a pair with another hash fails the statement with 40001. The keys come from the
statement's write sets, so no kind of DDL can forget it. The hash omits what is local to a pair: the trees and versions of rebuilt indexes, and the position of a sequence.
Partition bounds are among the choices that the other pairs repeat.

The first version hashed a role's whole list of grants, whose order depends on when each pair sees an unrelated `DROP`. A tester got 40001 from that in 12 of 200 `GRANT`s, and for ever in roles that the
previous release had written. Only the changed grants on existing objects count now.

Catalogs that already differ would refuse the `DROP` that repairs them, so an administrator can turn the comparison off for a session.

**Rejected.** One lock for all DDL would avoid the 40001, but a long index build or an open transaction would then block every other DDL statement.

**Test.** `tests/distributed/test_equal_catalogs.py`. Each test on the shared clusters of that directory now ends by comparing the pairs.
