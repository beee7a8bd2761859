# A rejoining node advised a forced promotion, and then continued by itself

**Found by** an independent tester of histories (a model), in the log of a run with faults.

**How it showed.** The node logged the error "cannot recover: etcd has the record of epoch N, which is older than this node's log", although etcd was never restored. It continued within 0.4 s.

**Cause.** It compared its log with the last record that it had heard of. Frames can arrive before their record. I reproduced the message only in the simulator, with a read that lags.

**Fix.** Before a node reports that it needs an operator, it reads the record, and decides again if the epoch has changed. Without an answer, it reports that it waits for etcd.

**Cost.** While etcd is unreachable, such a node does not show its other problem.

**Test.** `OutdatedRecordTest.NodeWhoseRecordLagsAsksForNoOperator`.
