# A local replica lost its certificates in a power failure

**Found by** an independent tester (a model).

**How it showed.** Every later start failed to load `tls.crt`.

**Cause.** They were copied without a sync.

**Fix.** The copies and their directories are synced before the cluster exists.

**Test.** `test_replica_syncs_its_certificates`.
