# An expiring certificate authority had no warning

**Found by** an independent tester (a model).

**How it showed.** With an authority that expired in 2 days, the metric showed 3,650.

**Cause.** Only the first certificate of `tls.crt` was read.

**Fix.** The expiry is the earliest of that certificate, its intermediates and their authorities. Other entries of `ca.crt` do not count, because a rotation keeps an old one there.

**Test.** `tests/fault/test_authority_expiry.py`.
