# After COMMENT ON, a restarted statement read outside its advisory lock

**Found by** an independent tester of the advisory lock fixes (a model).

**Symptom.** `SELECT phase, pg_advisory_unlock(1), pg_advisory_lock(2) FROM state` returned what the next holder of lock 1 had written, if
`COMMENT ON` or `CREATE INDEX CONCURRENTLY` on the table had committed before the takeover.

**Cause.** A restart whose plan is not valid at the mirrored snapshot silently took a new snapshot.

**Fix.** In such a restart, each function that releases advisory locks fails with 40001 before it acts. A restart no longer replaces the
mirrored snapshot, so the check also holds after a second takeover. Testing only for locks that are known to be released was rejected,
because that misses one which the statement has taken again.

**Cost.** A statement that writes also fails in this case if its first attempt had not yet reached the release. One that has lost its snapshot
takes another new one at each further takeover.

The same tester showed that a restart [repeated earlier advisory calls](restart-repeated-advisory-calls.md).

**Test.** `RestartedStatementTest.FailsIfItReleasesAnAdvisoryLockWithoutItsSnapshot`.
