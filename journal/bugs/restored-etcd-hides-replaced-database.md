# After a restore of etcd, a database that had replaced another of its name vanished

**Found by** an independent tester (a model).

**How it showed.** Restarted gateways said that it did not exist.

**Cause.** An entry with another first pair was never replaced.

**Fix.** A database whose pairs all exist replaces one that has lost a pair.

**Test.** `RegistrationTest.DatabaseReplacesOnlyOneThatHasLostAPair`.
