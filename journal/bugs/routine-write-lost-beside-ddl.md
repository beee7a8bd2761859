# A routine's statement that met DDL was skipped, yet reported success

**Found by** two independent testers (models).

**How it showed.** A function's `INSERT`, `UPDATE` or `DELETE` waited for DDL on its table, reported its row count and committed without the
write. Beside concurrent index DDL, a tester lost 34 of 12,461 acknowledged inserts. A query in the same position crashed the primary,
which read a row from an empty buffer.

**Cause.** `run_nested_plan` took "the result is set" for "the statement has run". The speculative run on the worker set the result, and its
write list was refused. The second run found the plan outdated and returned false, which the function ignored.

**Fix.** It returns a result only if `run_on_best_thread` returns true, and `run_on_best_thread` is `[[nodiscard]]`.

Everything else that a speculative run assigns was checked by reading:

| State | After a refused run |
|---|---|
| The results of an outermost statement and of a piece of `COPY` | Each run assigns them anew, and the loop tests the return value |
| Rows | They stay in the run's own buffer |
| `currval`, `lastval` | Restored |
| Settings, notices, cursors, subtransactions, advisory locks, `LISTEN` | The run is abandoned before they change |
| A routine's `SET` clauses and variables | They end with its call |
| `UNLISTEN` | It stayed in force, although the second run might not repeat it. It now abandons the run too |

**Test.** `tests/sql/test_routines_beside_ddl.py`.
