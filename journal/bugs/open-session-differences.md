# Open: COPY accepts parameters

**Found by** an independent tester of clients (a model), against PostgreSQL 15.

**Symptom.** `COPY (SELECT $1) TO STDOUT` runs, where PostgreSQL gives 42P02. Only a parameter that Parse declares without a type gives 42P18, as there.

**Why it stays.** The query is bound like any other. Refusing it would break programs that work, and prevent no wrong answer.

**Test.** An expected failure in `tests/sql/test_transaction_commands.py`.
