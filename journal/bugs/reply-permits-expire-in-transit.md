# On a slow link, one bulk write withheld the replies of all sessions

**Found by** an independent tester of histories (a model).

**How it showed.** With 200 Mbit/s between the nodes, `SELECT 1` took 10 to 17 s beside an INSERT of 200 MB. Nothing had failed.

**Cause.** A reply needs an acknowledgement of a batch that was sent within `failure_timeout`. A batch got its time when it entered
the socket, behind up to 4 MiB. While those took over 250 ms to drain, each acknowledgement arrived expired.

**Fix.** A follower's window is now what it has received in the last two ticks, from 512 KiB to 4 MiB, so the backlog waits in the
frame buffer and a batch gets its time later. Bulk writers keep the backlog within two windows. On a link that is too slow even for
that, they and image rounds pause while the permit is expired, so the socket drains and a heartbeat renews it.

The follower could instead echo an estimate of the primary's current time. That was not built, because it assumes equal clock rates.

**Result.** The slowest `SELECT 1` took 0.2 s, in one run.

**Cost.** After an idle period the window starts at 512 KiB, and grows with each acknowledgement.

**Test.** `test_bulk_write_on_a_slow_link_does_not_withhold_replies` in `tests/fault/test_rejoin.py`.
