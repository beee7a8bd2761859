# A shuffle of a large array stalled its thread

**Found by** a developer (a model), who called about 400 built-in functions and operators with large arguments under a `statement_timeout` of 150 ms.

**How it showed.** `array_shuffle` of a million elements ended after 1.5 s on a busy machine. Every other call ended within 0.7 s.
In DDL, which runs on the write thread, that delays every request.

**Cause.** The loop of `array_shuffle` and `array_sample` draws a random value for each element, and checked for no interrupt.

**Fix.** It checks for each element.

The search tried 12 to 40 combinations of arguments for each function. A second one tried 74 calls with the worst cases of patterns, containment, text search and hashes.
Both found one other stall, of up to 1.3 s on an overloaded machine: the text or JSON of a large array of times. Its format depends on the session, so it did not run in a job. Such a job now gets a copy of the settings.

**What remains.** An array in a result row is printed without a yield.

**Tests.** `test_shuffle_of_a_large_array_yields` and `test_printing_of_a_large_array_in_the_session_zone_yields`.
