# After the loss of etcd's data, `promote` missed an earlier promotion and reported no loss

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Both members failed, the spare was promoted and committed, and etcd lost its data. With only the former members started, `promote` said that
no acknowledged commit is lost, and the pair lacked the spare's commits.

**Cause.** The rule that only the members can start a later epoch does not hold for a forced promotion. The members were down, so their disks are the same
with and without one, and a new etcd does not list the nodes that have not started.

**Not fixed.** The command cannot detect this. Without a current record, the report now states the assumption and says which nodes to start.
Reporting `MAY BE LOST` for every recovery without a record would hide the cases in which a member is really absent.

**Tests.** `test_report_names_its_assumption_of_no_later_promotion` and the expected failure `test_former_members_detect_a_later_promotion` in `tests/fault/test_promote.py`.
