# A distributed COMMIT skipped its deferred checks

**Found by** an independent tester (a model).

**How it showed.** Under READ COMMITTED, a deferred trigger called a volatile function. The commit then ran no further trigger or foreign key check, and kept an orphan. No release had this.

**Cause.** The step was marked as done before it ran. A routing signal undid it, and its repetition saw the mark.

**Fix.** Undoing a step clears the mark.

**Test.** `tests/distributed/test_deferred_triggers.py`.
