# After the loss of etcd's data, `promote` missed an earlier promotion and reported no loss

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Both members failed, the spare was promoted and committed, and etcd lost its data. With only the former members started, `promote` said that
no acknowledged commit is lost, and the pair lacked the spare's commits.

**Cause.** The rule that only the members can start a later epoch does not hold for a forced promotion. The members were down, so their disks are the same
with and without one, and a new etcd does not list the nodes that have not started.

**First attempt.** The report kept its verdict, and added a sentence about the assumption. Reporting `MAY BE LOST` for every recovery without a record
was rejected, because it would hide the cases in which a node is really absent.

**Fix.** The promotion cannot be detected, but the nodes that could have been promoted can be known. Every write of the record adds the writer's peers to
`node_names`, and the copies of the record in the data directories keep that list. Unless etcd's record is known to be current, the report says
`MAY BE LOST` and names each listed node that shows no intact log. A record of an earlier release has no list, and always gets that report.
The list keeps 32 names, and learns of a new node within `progress_interval`, so the sentence about the assumption stays.

**Cost.** The record has an optional field, and is written once more when a node joins an idle pair. A pair whose nodes have been replaced and
emptied gets `MAY BE LOST` in every such recovery, with their names.

**Tests.** `test_former_members_detect_a_later_promotion` and `ForcedPromotionTest.NamesTheFormerNodesThatShowNoLog`.
