# A cancel that overtook its request was lost in a takeover

**Found by** a model that read the journal for admitted faults.

**Symptom.** A cancel reached the primary while its target was still in transit, for example behind a cut between the session's gateway and
that node. If the primary then changed, the statement ran, and could wait for a lock indefinitely.

**Cause.** Such a cancel hits the next request only if that request's age shows that it was sent before the lookup. The time of the lookup was
on the primary's clock, and was not mirrored.

**Fix.** The session's client supplies the number: the primary asks it, and passes the answer to the cancelling client. A cancel by number is part of the
mirrored session, so it waits for its request on any later primary. No clock takes part.

If that client is unreachable, nothing but time can order the cancel and the request. After 1 s, the cancelling client then uses a deadline that lies 0.5 s after
the lookup. The driver waits for that second, so both its earlier and its next statement are 0.5 s away from the deadline, and the deadline can be a mirrored wall time.

| option | why not |
|---|---|
| The standby dates the lookup by its receipt of the frame | The fix of 0.2.0. It lost the cancel if the pair had no standby then, or replaced it, and needed two record types and a receive time for each frame. |
| Date it when the frame is applied, less a margin | A follower's backlog can exceed any margin, and the cancel then hits the next statement. |
| Only mirror the wall time | Either a clock that is slightly ahead cancels the next statement, or every cancel of an idle session takes 1 s. |
| Only ask the session's client | A cancel through another gateway would be lost while the session's gateway is cut off for 5 s. |

**Cost.** A cancel that finds its session idle or committing takes one more round trip.

**Tests.** `CancellationTest`, `PairClientTest.CancelByKey*` and the cancel tests of `test_resend.py`.
