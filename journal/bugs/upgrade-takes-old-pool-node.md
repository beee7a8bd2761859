# The upgrade could hand a pair to a pool node of the old release

**Found by** an independent tester of the operator's tools (a model), who followed the changelog word for word.

**How it showed.** A pair's nodes were stopped 8 s apart. The last one replaced a stopped node from the pool and handed over to it. The upgraded nodes could not talk to that member,
so every commit was refused until the pool was upgraded too. With starts 8 s apart, an old pool node replaced an upgraded spare.

**Cause.** The procedure left the pool running until all pairs were upgraded.

**Fix.** It stops the pool first, and starts it last. My first wording did not name retired nodes, and a tester of the fix (a model) showed that a running one takes the pair too.

**Cost.** No node is replaced during the upgrade.

**Test.** None in the project, because it needs an earlier release's program. The tester's script ran both.
