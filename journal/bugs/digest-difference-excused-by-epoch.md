# Any role change excused a difference between the simulator's digests

**Found by** a review of the checks that had been loosened (a model).

**How it showed.** By reading. A failed comparison was repeated if the epoch had changed during it. A node that really differed could
rebuild its state in that role change, and pass the second time.

**Cause.** The reason to repeat is that the two digests may be of different positions, but the condition only looked at the epoch in etcd.

**Fix.** A difference is final if each of the two nodes kept its LSN and role until its digest was complete. Runs that have corrupted a disk
still skip the comparison. The digest still omits the query text of an idle session, whose mirroring has a test of its own.

**Test.** 400 seeds of four scenarios pass, from 80,113,200 on. In a trial with a wrong first digest, and with the condition on the epoch
removed, the new condition alone reported the difference.
