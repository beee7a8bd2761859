# Assumptions about etcd, the PostgreSQL protocol, fsync and OpenSSL

## Problem

The simulator models these four from the same beliefs as the code, so it cannot find a wrong belief. Each assumption was therefore
read out of the code and compared with a source: etcd 3.4.23's code and that of its main branch, the protocol chapter of PostgreSQL
15's manual, psql 18 against a running gateway, and the manual pages of Linux 6.03 and OpenSSL 3.0.

## Mismatches

| Assumption | Fact | Change |
|---|---|---|
| etcd serves its JSON API by default. | Version 3.4 does not with `--config-file` (etcd-io/etcd, issue 12093). The only message was a 404. | The error names `enable-grpc-gateway`. Speaking gRPC instead would add a large dependency for two calls. |
| Every startup parameter except `user`, `database` and `options` is a setting. | `replication` belongs to the protocol, so `replication=false` was refused. | False is accepted, and a replication connection fails with 0A000. |
| Buffered I/O is as safe as direct I/O, because durability rests on `fdatasync`. | A failed sync marks the pages clean (Rebello et al., "Can Applications Recover from fsync Failures?"). The node exits, but its successor could read those pages from the cache, and a new sync would succeed without writing them. | Opening a file drops its clean cached pages. |

The first idea was to drop the pages only when `O_DIRECT` is refused. But ext4 falls back to buffered reads without saying so if an
inode does not support direct I/O, so every open does it. The test checks that the pages are dropped; it does not fail a real device.

## Confirmed

| Subject | Assumption | Source |
|---|---|---|
| etcd | A range request is linearizable unless it asks otherwise. | `v3_server.go` |
| | An absent key has `mod_revision` 0, and fails every comparison of its value. | `apply.go` |
| | Under a space alarm, a transaction with a put in either branch fails. So a probe whose comparison is false tests for writability. | `apply.go`, `quota.go` |
| | The header's `raft_term` is that of the member's last applied entry, and the metadata key that requires a leader is `hasleader`. | `header.go`, `server.go`, `md.go` |
| | The JSON API uses the protobuf field names, omits default values and ignores unknown fields, also on the main branch. | `serve.go` |
| | That API connects to its own server with the server's certificate, which must therefore allow client authentication. Ours do; the manual now says so for other authorities. | `serve.go` |
| Protocol | Replies may wait for Flush or Sync. After an error, messages are discarded until Sync. COPY ignores Flush and Sync. A Query destroys the unnamed statement. | Manual |
| | Negotiation from version 3.2, direct TLS, cancels under both, TLS 1.2, `target_session_attrs` and `require_auth` work. | psql 18 |
| fsync | `fdatasync` covers a file's size but not its name. Each rename of a WAL segment is followed by a sync of the directory, and recovery syncs the WAL and the data file before it trusts them. | fsync(2) |
| OpenSSL | Without read-ahead, a read buffers nothing beyond its record, so the loop may stop when the input is used up. A write succeeds only in full. | `SSL_pending`, `SSL_write` |
| | The error queue must be empty before a call whose error is examined. | `SSL_get_error` |
| | The verification callback sees the peer's own certificate last, and every error before it. | `SSL_CTX_set_verify` |
| | A key update needs TLS 1.3 and no incomplete write, and takes effect at the next one. | `SSL_key_update` |

Only etcd 3.4 was run. Later versions were read, not tested.
