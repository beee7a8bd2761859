# A gateway's credentials could stop a pair with one false notice

**Found by** a model that read the journal for known faults, and reproduced by an independent tester of access control (a model).

**How it shows.** A holder of a gateway's certificate and the cluster secret sends a `CommitNotice` or `PromotionNotice` that no node
issued. The pair stops serving, and its open transactions end. No commit is lost.

**Cause.** A [witness](../commit-witnesses.md) is believed without proof.

**First attempt.** These options were considered, and none was built.

| option | obstacle |
|---|---|
| Ignore notices that cannot be true | A true one names an epoch that the node has never seen, and so can a false one |
| Believe a client only if a node agrees | A gateway is the only witness when both disks go back in time |
| A MAC under a key in the etcd record | The key must survive the loss of etcd and a forced promotion, which are the cases that witnesses are for |
| A MAC under a key from `password_file` | A gateway could guess the administrator's password offline, and changing the file would silence every witness |
| A MAC under a new secret of the nodes | Sound, but it needs a new required option and a new protocol version |

A witness that is wrongly ignored lets a pair sell a seat twice, which is worse than this fault.

**Fix.** The obstacle to a key in the record was a wrong guess: every data directory has a copy of the record, and a forced promotion takes the key from
there. So the record has a random `notice_key`, which the status endpoint leaves out. A node signs each notice with HMAC-SHA-256, and ignores one
without a valid signature. A notice that arrives before the record waits for it, because a recovery needs exactly those.

The signature replaces the field `data_id`: 16 bits of the id, and 48 of the HMAC. A client returns that field unchanged, so the protocol version stays, and
gateways of earlier releases remain witnesses. They keep the last notice that they received instead of the highest.

A tester of the fix (a model) returned the disks and etcd to snapshots from before the upgrade. The nodes drew another key, ignored the gateway, and served without a commit.
The old data has no stable secret from which to derive a key. So a node that has seen a record without a key checks no signature for 10 minutes
(`test_gateway_is_a_witness_after_a_return_to_a_record_without_a_key`).

**Limits.** A false notice works in those 10 minutes, which also follow the upgrade. After them, a gateway with an earlier key is no witness.
Those 10 minutes cannot be closed. The old data, the old record and an old gateway's notice contain no secret that a gateway lacks, so a node that starts from them cannot tell a true notice from
a false one. It must either stop for both or lose the commit of the true one. One case of the test is expected to fail.
A holder of these credentials can still withhold a true notice, or crowd it out while a starting node waits for its record.

**Cost.** One HMAC on the write thread for each publication. Its effect on throughput was not measured. The record has an optional field.

**Test.** `test_gateway_credentials_cannot_stop_the_pair_with_a_false_notice` in `tests/fault/test_tls.py`. The tests of gateways as witnesses are unchanged.
