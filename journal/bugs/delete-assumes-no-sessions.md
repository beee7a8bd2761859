# `pair delete` without `--force` ended open transactions while the primary was paused

**Found by** an independent tester of the operator's tools (a model).

**Cause.** Only a node that answered as the primary counted, so no answer meant no sessions.

**Fix.** The standby's sessions count too. The command fails if a member of the record does not answer, or a node knows a later epoch. `pair rename` shares
the check.

**Test.** `test_deletion_needs_force_while_sessions_are_unknown` in `tests/fault/test_pair_names.py`.
