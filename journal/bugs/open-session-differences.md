# COPY accepted parameters

**Found by** an independent tester of clients (a model), against PostgreSQL 15.

**Symptom.** `COPY (SELECT $1) TO STDOUT` ran, where PostgreSQL gives 42P02. Only a parameter that Parse declares without a type gives 42P18, as there.

**Cause.** The query was bound like any other.

**Fix.** It is bound without parameters, so the resolver reports 42P02. The error comes at Parse, like the query's other errors; PostgreSQL reports it at Execute.

**Test.** `test_copy_rejects_a_parameter` in `tests/sql/test_transaction_commands.py`.
