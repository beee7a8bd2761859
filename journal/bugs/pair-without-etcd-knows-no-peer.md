# A primary that started without etcd resolved no branch and no deadlock

**Found by** an independent tester (a model).

**How it showed.** A pair restarted while etcd was down. After a gateway's death its prepared branch kept its locks, and deadlocks across pairs lasted.

**Cause.** Only a primary learned the other pairs' addresses, and only in memory. So a standby that took over lacked them too.

**Fix.** Each data node in a fleet of several pairs keeps the directory in a file, which it writes when an address changes. A node reads the directory every 5 s, so it may lack a pair that is newer than that.

**Test.** `tests/distributed/test_without_etcd.py`.
