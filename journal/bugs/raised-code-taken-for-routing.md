# A routine's error code restarted its statement for ever

**Found by** an independent tester (a model).

**How it showed.** `RAISE SQLSTATE 'HF002'` repeated the statement until a timeout. No handler could catch class HF, also on one pair.

**Cause.** Routing signals were recognized by their class alone.

**Fix.** `DistributionContext::throw_signal` records the signal, and only that one restarts a step or passes handlers.

**Test.** `test_raised_code_is_no_routing_signal`.
