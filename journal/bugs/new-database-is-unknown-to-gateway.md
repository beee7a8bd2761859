# A gateway did not know a database that had just been created

**Found by** the fixture of `test_added_pair_shares_the_archive`, twice, at a load average of about 100.

**How it showed.** The first connection after `holdfast database create` got `database "rail" does not exist`.

**Cause**, by reading. The command ends when etcd has the name, and a gateway learns it from a watch. The command does not know a fleet's gateways, so it cannot wait for them.

**Fix.** `cluster start --database` had the same race, and now waits until its gateways' caches have the name. Every test that creates a database passes that wait, but none forces the race.

**Still open** for `database create`. The gateway could read etcd before it refuses a name, but then each misspelled login would cost a read. The tests now wait for the name, in `wait_for_database`. `test_login_waits_for_a_gateway_that_is_behind` shows the bug, and is expected to fail.
