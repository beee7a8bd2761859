# The code for a definite rollback was also pgjdbc's code for a closed socket

**Found by** an independent tester of the clients (a model).

**Symptom.** The gateway died after it had forwarded a COMMIT. pgjdbc threw 08006, the manual's retry rule repeated the transaction, and
the booking was stored twice.

**Cause.** The node used 08006 for "the session is lost and its transaction was rolled back". pgjdbc gives 08006 to every I/O error.

**Fix.** The node sends 57P02, and the manual treats all of class 08 as an unknown outcome.

| client | what was checked |
|---|---|
| pgjdbc 42.5.5 | Its `PSQLState` has 08001, 08003, 08004, 08006, 08007, 08P01 and 08S01, and no 57P02. Only its pool classifies 57P02, as fatal. |
| HikariCP 2.7.9 | Evicts a connection after 57P02, which is why this code was preferred to an unassigned one. |
| asyncpg 0.27, psycopg 3.1 | Name the code only in their tables of exception classes. |
| psycopg2 2.9 | Has the code in its table of exception classes, and takes `pgcode` from the server's result. |
| libpq, psql, pgbench 15 | The programs do not contain the string. |
| node-postgres 8.23 | Its source does not contain the string. |

ECPG, which is not a tested client, does set 57P02 for a lost connection. The manual says so.

**Cost.** Applications must change their retry rule. One that does not still treats a lost session as an error, and repeats nothing.

**Tests.** `tests/fault/test_lost_session.py`, and `test_resend.py`.
