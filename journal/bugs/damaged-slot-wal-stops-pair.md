# Both members gave up their roles for WAL that only a slot needed

**Found by** `test_damaged_wal_before_the_checkpoint_does_not_prevent_a_start`, while [the start recorded such damage](checkpoint-hides-unpublished-commit.md).

**How it showed.** A spare that lacked a slot's WAL asked both members for it, and both copies were damaged. In 1 of 8 simulated seeds they gave up their roles 1 ms apart, and the pair stopped with "cannot recover".
In the others, they did so one after the other, and commits waited for two data copies that could not bring the WAL back.
A stream's reads made the members give up their roles in turn, and made a standby do so if the primary lacked the WAL. I did not get a stream alone to stop the pair.

**Cause.** That damage counted as a damaged page. Each member gave up its role as soon as it had a partner, whether or not any node had the WAL.

**Fix.** `DataSupervisor::check_slot_log` decides. The standby never gives up its role for it. The primary does, and so does a spare beside two members, but only while another running node offers that part of the WAL.
A node stops offering the entries up to the damage.

Removing the damaged segment and fetching it again would need no change of role. It was not built, because the segment can be the active one, or follow the checkpoint.

**Cost.** A standby keeps its damaged copy until it has another role. If only the primary has the WAL, and that is damaged, the slot keeps giving XX001 instead of 55000.

**What remains.** Without a spare, commits wait while the former primary copies the data.

**Tests.** `SlotLogTest.PairContinuesIfBothMembersFindTheWalDamaged`, `test_primary_keeps_its_role_if_no_other_node_has_its_damaged_wal` and `test_standby_keeps_its_role_if_a_stream_reads_its_damaged_wal`.
