# `status` and `confirm-recovery` reported what was false

**Found by** two independent testers (models).

| How it showed | Cause | Fix |
|---|---|---|
| The manual's rolling reboot took three of five voters down together | `status --wait` checked only data nodes | It waits until every arbiter votes |
| An arbiter with a failed disk was ready, and had no note | Only its status port was tested | `status` uses the primary's view, and `/ready` the voter's disk |
| `status` omitted `confirm-recovery` while a primary waited for it | It took the command only from a pair without a primary | It takes it from any node |
| Nothing named a full disk | No such note existed | A note from twice the reserve on. One only below the reserve missed the case: each refused statement's rollback lifts the disk above it |
| `confirm-recovery` reported a recovery although a member was absent, and `status` then named no command | The quorum was checked before the members, and the command read no reply | A member whose partner is absent names `promote`. The command fails if the nodes still need an operator after 2 s |

**Cost.** `status --wait` fails while an arbiter is down, until that returns or is replaced.

**Tests.** `tests/fault/test_status_advice.py`.
