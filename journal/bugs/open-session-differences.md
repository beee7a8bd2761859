# Open: two statements that PostgreSQL refuses are accepted

**Found by** an independent tester of clients (a model), against PostgreSQL 15. Refusing either would break programs that work, and prevent no wrong answer.

| symptom | why it is harmless |
|---|---|
| `TRUNCATE` with pending deferred checks is accepted, instead of 55006. | It commits no violation: it also empties every referencing table, and the check of a row in a replaced tree validates the whole table. |
| `COPY (SELECT $1) TO STDOUT` runs, instead of 42P02. Only a parameter that Parse declares without a type gives 42P18, as in PostgreSQL. | Its query is bound like any other. |

**Test.** An expected failure in `tests/sql/test_known_differences.py`.
