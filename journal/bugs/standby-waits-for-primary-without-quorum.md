# After a restart of both members, the standby waited for a primary that reached no quorum

**Found by** reading.

**How it showed.** Both members restarted, and the former primary reached only its partner. The pair stayed without a primary, although the former standby reached every voter.

**Cause.** Only the former primary proposed a recovery. Without a quorum it also did not catch up, so the two logs might never become equal.

**Fix.** A status says whether its node reaches a quorum. A former primary without one catches up from a former standby that has one under the same record. After 2 s that standby proposes,
under the same conditions as the primary would: equal logs, synced on both. If both propose, the voters choose one. A primary that the voters reject as a clone does not count.

**Test.** `RebootTest.StandbyRecoversIfTheFormerPrimaryReachesNoQuorum`.
