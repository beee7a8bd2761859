# A pair could not resume after a reboot, a new hardware id or an orderly stop

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A primary whose arbiter had rebooted got no new standby, and `confirm-recovery` said that no node waits for it | Only a blocked role change reported the need for a confirmation, and a blocked change of voters did not | A primary reports it whenever a confirmation would give it a quorum |
| An only member that restarted with another `hardware_id_file` aborted at every start | The recovery accepted the same socket on any hardware, but the check of successors did not | Both use `has_same_socket` |
| Three nodes were stopped in turn, and needed a forced promotion at new addresses | The last member had no quorum for the record of its exit | It stores its incarnation in its voter's file, and its successor proposes that record. That an incarnation has ended stays true on any copy of the disk |

**Cost.** A member that reaches `shutdown_timeout` takes up to 0.5 s more to record its exit. The voter's file has a new optional key.

**Tests.** `test_confirmation_gives_a_running_primary_its_quorum`, `test_only_member_restarts_with_another_hardware_id` and
`ThreeVoterTest.NodesThatStoppedInTurnMoveToOtherMachines`.
