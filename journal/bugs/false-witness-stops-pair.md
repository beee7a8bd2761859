# A gateway's credentials can stop a pair with one false notice (open)

**Found by** a model that read the journal for known faults, and reproduced by an independent tester of access control (a model).

**How it shows.** A holder of a gateway's certificate and the cluster secret sends a `CommitNotice` or `PromotionNotice` that no node
issued. The pair stops serving, and its open transactions end. No commit is lost.

**Cause.** A [witness](../commit-witnesses.md) is believed without proof.

**Not fixed.** These options were considered, and none was built.

| option | obstacle |
|---|---|
| Ignore notices that cannot be true | A true one names an epoch that the node has never seen, and so can a false one |
| Believe a client only if a node agrees | A gateway is the only witness when both disks go back in time |
| A MAC under a key in the etcd record | The key must survive the loss of etcd and a forced promotion, which are the cases that witnesses are for |
| A MAC under a key from `password_file` | A gateway could guess the administrator's password offline, and changing the file would silence every witness |
| A MAC under a new secret of the nodes | Sound, but it needs a new required option and a new protocol version |

A witness that is wrongly ignored lets a pair sell a seat twice, which is worse than this fault.

**Test**, expected to fail: `test_gateway_credentials_cannot_stop_the_pair_with_a_false_notice` in `tests/fault/test_tls.py`.
