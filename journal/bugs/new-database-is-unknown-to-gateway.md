# A gateway did not know a database that had just been created

**Found by** the fixture of `test_added_pair_shares_the_archive`, twice, at a load average of about 100.

**How it showed.** The first connection after `holdfast database create` got `database "rail" does not exist`.

**Cause**, by reading. The command ends when etcd has the name, and a gateway learns it from a watch. The command does not know a fleet's gateways, so it cannot wait for them.

**Fix.** `cluster start --database` had the same race, and waits until its gateways' caches have the name.

A gateway refuses an unknown name only after a read of etcd that began later than the login, or after 10 s. It reads every 250 ms anyway, so a misspelled name costs etcd nothing.

**Cost.** Such a login fails about 0.3 s later, and 10 s later while etcd is down. A gateway that has not reached etcd since its start refuses at once.

**Test.** `test_login_waits_for_a_gateway_that_is_behind`.
