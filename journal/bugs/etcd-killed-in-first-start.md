# A local cluster whose etcd was killed in its first start never started again

**Found by** an independent tester (a model).

**How it showed.** Each later `cluster start` printed "waiting for etcd".

**Cause.** etcd had created its WAL without the entry that makes it a member, so it elected no leader.

**Fix.** `cluster start` marks new data of etcd until that has answered, and removes marked data. Inferring that from the absence of logs was rejected, because it could remove the records of an earlier release.

**Test.** `test_start_replaces_the_data_of_an_etcd_that_never_served`.
