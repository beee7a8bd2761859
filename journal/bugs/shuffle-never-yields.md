# A shuffle of a large array stalled its thread

**Found by** a developer (a model), who called about 400 built-in functions and operators with large arguments under a `statement_timeout` of 150 ms.

**How it showed.** `array_shuffle` of a million elements ended after 1.5 s on a busy machine. Every other call ended within 0.7 s.
In DDL, which runs on the write thread, that delays every request.

**Cause.** The loop of `array_shuffle` and `array_sample` draws a random value for each element, and checked for no interrupt.

**Fix.** It checks for each element.

**What remains.** Printing an array of two million times took up to 0.5 s without a yield. The search tried 12 to 40 combinations of arguments for each function.

**Test.** `test_shuffle_of_a_large_array_yields`.
