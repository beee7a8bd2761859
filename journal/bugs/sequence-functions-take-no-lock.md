# DDL on a sequence did not wait for callers of nextval, and the wrong readers locked it

**Found by** independent testers of isolation, of limits, and of open leads (models).

**How it showed.** Beside `TRUNCATE … RESTART IDENTITY`, one transaction drew the value 1 twice. A snapshot reader of `last_value` waited for DDL and
blocked it. A role without privileges locked any table through `currval('table')`.

**Cause.** One function read the definition for every purpose. It locked the id whenever any DDL was uncommitted, before looking at the
object's kind or the role, and never otherwise.

**Fix.** `nextval` and `setval` check the kind and the privilege, always take ROW EXCLUSIVE, and read the definition again if the catalog may have
changed. `currval` reads no counter, so it takes no lock; it now needs PostgreSQL's privileges. A query of the sequence takes ACCESS SHARE unless it is a snapshot reader.

**Cost.** One more table lock for each transaction and sequence. `ALTER SEQUENCE` waits for open transactions that have drawn a value, as in PostgreSQL.

**Tests.** `tests/unit/engine/scripts/sequence_locks.txt` and `test_sequence_function_checks_before_it_locks`.
