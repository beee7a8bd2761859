# A cancel that overtook its request was lost in a takeover

**Found by** a model that read the journal for admitted faults.

**Symptom.** A cancel reached the primary while its target was still in transit, for example behind a cut between the session's gateway and
that node. If the primary then changed, the statement ran, and could wait for a lock indefinitely.

**Cause.** Such a cancel hits the next request only if that request's age shows that it was sent before the lookup. The time of the lookup was
on the primary's clock, and was not mirrored.

**Fix.** The primary writes the lookup and the cancel into the stream, and the standby dates the lookup by the time at which it *received*
that frame. By the reply rule, the lookup's answer leaves the primary only after that receipt, and the gateway sends the cancel only if the driver still waits
then. So the driver's next statement is always younger than the date, whatever the delays are.

| option | why not |
|---|---|
| Date it when the frame is applied, less a margin | An earlier design. A follower's backlog can exceed any margin, and the cancel then hits the next statement. |
| Let every follower date it | No answer waits for a spare, or for a standby that is then evicted. Hence the primary mirrors a lookup only while it has a standby, only that follower dates it, and an epoch start voids the date. |
| Mirror the wall time | A clock that is ahead would cancel the next statement. |

**What remains.** The cancel is still lost if the pair had no standby at the lookup, or if that standby is replaced before the request arrives.
The primary could repeat the lookup to each new standby with its age. But the frame's transit would make that date too late, so the cancel could hit the next statement. A safe date needs the
age at the moment when the standby has acknowledged that frame, in a second record. An attempt instead subtracted the age from the standby's first receipt in the epoch.
That date is never too late, and the test below passed. But it is too early by the duration of the admission, so it missed a request sent less than that before its cancel. It also needed a list of
sessions in each worker that a loss of the role leaves outdated. It was dropped.
`test_cancel_of_a_request_in_transit_outlasts_the_replacement_of_both_members` is expected to fail.

**Cost.** Two small session records for each cancel, of two new types.

**Tests.** `test_cancel_hits_a_request_that_was_in_transit` and the tests `CancellationTest.NewPrimary*`. They replace
`NewPrimaryDropsTheCancelOfAnIdleSession`, which asserted the loss. Its purpose, that no later statement is hit, is now checked for a request sent
right after the lookup, and for each follower that must not date it.
