# The simulator confirmed every recovery that claimed to have no witness

**Found by** a [review of changed checks](../loosened-checks.md) (a model).

**How it showed.** It did not. A node that wrongly reported "no other voter ran" would have passed every random scenario, because the simulated operator believed it.

**Fix.** `WitnessTracker` derives the same verdict from the injected faults and the running processes alone. The operator confirms only if both agree, and any other such wait fails the run for lack of progress.
The tracker counts a voter as lost until 500 ms after its fault, and a fault of the primary as the loss of all, so it still excuses a wait that follows a brief fault.

**Test.** The mutation "a witnessed generation needs no confirmation", which the `no-standby` scenario detects.
