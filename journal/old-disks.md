# Both members restart from old disks

## Problem

Recovery of both members required only the position of the last admission, which may be weeks old. `OldDisksTest` restores both
disks from later snapshots. The pair resumed without an acknowledged commit and without an error, and the spare, which had that
commit, truncated its log to follow.

## Catching up from a spare

Both members now copy the longest log that ends in the epoch of their shared stream. A spare may have commit records that were
never acknowledged, but none that was refused: a refusal follows a void, a void follows a new record, and a new record fails the
recovery's compare-and-swap. A spare that restarts with the members gets 1 s to answer.

The spare is used only if a member reaches the record's position. Otherwise both are known to have lost data, the spare is
asynchronous, and an operator should decide.

## Detecting the rest

| option | outcome |
|---|---|
| Gateways report the last published position to a recovering node | Not built at first; see commit-witnesses.md. It is exact to a heartbeat, but a gateway forgets it when it restarts, which is likely during an outage that is long enough to restore two disks. It also changes the session protocol. |
| A second etcd key with the position | Not built. A stale read of it would not fail the recovery's compare-and-swap. |
| A new epoch for each advance | Not built. The write would race with a takeover for the same epoch, and an unanswered one would have to be resolved before any eviction. |
| **Advance the record's start position within its epoch** | Chosen. The recovery rule is unchanged, and nothing waits for the write. |

A takeover whose write meets an advanced record repeats it at once, because a live member has every published commit. A recovery
does not repeat it if the position has passed its log. Without that check the model loses a commit (recovery-model.md).

The interval was first a minute, and is now a second (commit-witnesses.md). It was long because etcd keeps every revision unless it is told to compact, and refuses writes, and so
takeovers, at its 2 GiB quota. 64 busy pairs write 92,000 revisions a day. At an estimated 300 bytes each, a forgotten
`--auto-compaction-retention` takes over two months to matter; at one write a second it would take about a day.

The only member needs neither rule. Nothing commits without a standby, so its record names the last commit exactly.

## A third disk before the reply

Every witness learned of a commit after its client. So a power failure of every node at the reply, followed by snapshots of both members, lost the commit without an
error. On an idle pair those snapshots could be of any age.

| option | outcome |
|---|---|
| Ask the operator whenever both members have rebooted | Not built. A power failure must not need one. |
| Every commit waits for a third disk | Not built. A voter may store only a published position, so its sync follows the members', and every commit would take two. The case below would remain. |
| Advance the witnessed position while the pair is idle | Not built. Idle pairs would sync several disks ten times a second. |
| **The first commit after 50 ms without one waits for a third disk; a busy pair refreshes one every 50 ms** | Chosen. A busy pair never waits, and both snapshots must now be from the last 100 ms before the witnesses ended. |

The wait ends after 125 ms, and is skipped if no third voter is reachable, because two members must be able to commit alone. The voters have been told by then that
the commit is published, so an eviction or a handover publishes it first.

## What cannot be detected

Two members commit while every other voter is down. Take two runs that are equal up to a time *t*:

- In the first, every node loses power at *t*.
- In the second, the other voters, etcd and the gateways lose power at *t*, and both members' disks are copied. The members commit, lose power, and get those copies back.

All disks are then equal in both runs, and no memory is left, so the nodes act alike. They must recover from the first. Hence they recover from the second, unless
every commit needs a third machine. With a third voter up, the same holds only for the time in which it has not synced.

A review by an independent tester (a model) found this proof valid, but narrower than what the manual gives up. It needs the third voters to stop at the instant of
the snapshots. If they stopped earlier, the members knew it, and could store that before their first unwitnessed reply. If they stopped later and in order, they could store
that the members were serving. A recovery of two rebooted members would then ask for `confirm-recovery`.

## Generations

A second review (a model) agreed with both points, and found the gap wider. An idle pair told its third voters nothing. So snapshots of any age passed, if the third voters
lost power at any later time and the members then committed. No orderly stop is involved, so a mark at a voter's exit would not have helped.

The primary now starts a *generation* every 2 s. Both members sync its number in their voter files, and only then the other voters. After both members have rebooted:

| the members' highest generation | meaning | recovery |
|---|---|---|
| Lower than another voter's | Both disks are old. | Needs a confirmation |
| Higher, and marked as started after 1 s without any other voter | The members knew that they had no witness. | Needs a confirmation |
| Two or more higher, while a voter is absent | That voter may be the only witness. An independent tester (a model) found this row missing. | Waits for it or a confirmation |
| Any other | The other voters stopped with the members, or later. | Automatic |

A primary's orderly exit skips the check, [unless the members and the absent voters are a majority](bugs/stopped-member-snapshots.md).

| option | outcome |
|---|---|
| Publish the idle stream's position as a commit | Not built. `promote` would report lost commits where there are none. |
| No mark, and a confirmation whenever the members lead by two generations | Built first. An erased arbiter of three voters then looks like an absent one, although the members had a witness. |
| Read the partner's generation from its voter's reply | Built first, and lost a commit in 4 of 4 simulated seeds. The partner restarted with its current disk, and its new generation arrived while the status of its old log was still cached. It is now in that status. |
| Only the primary tells the other voters | Built first. One cut link and a power failure needed an operator, so the standby passes the number on. |

**Cost.** Each voter syncs one block every 2 s for each pair, also while it is idle. Members that outlive all other voters by 1 s and then lose power need `confirm-recovery`.
So do members on snapshots that a running spare could bring up to date, because it may have been cut off before their last commits. The random simulations gained an operator who
confirms in the first of these cases, and only there.

**What remains** is the proof's own case: every other voter stops between 1 s before the snapshots and 2 s after them. Shorter intervals narrow it, and none closes it.
[An only member](bugs/only-member-snapshots.md) has the same check.

**Tests.** `test_members_on_old_disks_do_not_serve_if_no_third_voter_was_running`, `test_members_on_old_disks_do_not_serve_if_the_third_voters_stopped_later`, `AbsentWitnessTest.MembersWaitForTheOnlyVoterThatRanAsLongAsThey`, and the five
`OldDisksTest` cases whose names end in "Confirmation" or "ConfirmationUnnecessary".
