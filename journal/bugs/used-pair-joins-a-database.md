# `database create` accepted a pair with a slot, a prepared transaction or no public schema

**Found by** an independent tester (a model).

**How it showed.** The command succeeded. The slot then retained WAL, and the catalogs differed from the start.

**Cause.** The only test was that no object id had been allocated. Slots, prepared transactions and changes of built-in objects need none.

**Fix.** A joining pair must have no slot, no prepared transaction, and no catalog entry of those that pairs compare after a promotion. That also covers the default settings of roles and the default privileges, and `add-pair`.

**Test.** `tests/distributed/test_database_creation.py`.
