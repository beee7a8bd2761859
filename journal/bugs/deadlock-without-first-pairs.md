# A deadlock across pairs lasted while its pairs shared none of the first three

**Found by** reading the code; it was a known issue.

**How it showed.** One pair of a cycle that could not reach the first three pairs reported its waits to the fourth, and the others to the first. No receiver saw the cycle.

**Cause.** Each reporter stays with the first pair that answers.

**Fix.** A fourth reporter sends the waits that have lasted 3 s to each further pair in turn. The wall clock selects the turn, so all primaries choose the same pair. A cycle is thus found within 3 s for each pair
of the database, if any pair is reachable from all of its pairs and their clocks differ by less than 2 s. Reporting to all pairs at once needs no clock, but takes messages and connections in the square of their number.

**Test.** `DeadlockEndsWhileOneOfItsPairsReachesNoneOfTheFirstThree` in `tests/simulation/suite/distributed_database_test.cpp`.
