# A default or a view could name a sequence that was being dropped or renamed

**Found by** an independent tester of open leads (a model).

**How it showed.** `SET DEFAULT nextval('s')` beside an uncommitted `DROP SEQUENCE s`: both committed, and every INSERT then failed with 42P01.

**Cause.** A relation in a literal was resolved without a lock, and neither statement could see the other's uncommitted change.

**Fix.** DDL locks each such relation in ACCESS SHARE mode when it stores an expression or a view, and fails with 42P01 if the relation is gone
after the wait. I first used 40001, but a takeover during the wait binds the statement again and gives 42P01, which the transcript test noticed.

**Test.** `tests/unit/engine/scripts/sequence_locks.txt`.
