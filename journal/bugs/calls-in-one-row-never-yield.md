# Many slow calls in one row aborted the primary

**Found by** an independent tester of the limits (a model).

**How it showed.** An array of 30,000 calls of `power` stalled every session for 13 s, until the watchdog ended the node. The cast of a million times with zone names stalled them for 4 s.

**Cause.** The evaluator checked for interrupts between rows, and in calls with an argument of 1 KiB or more. The loop of an array cast checked for none.

**Fix.** Each call that is not a comparison checks, also while constants are folded, and so does each element of an array cast.

A second tester then found the same in `GREATEST`, in a scan's own comparisons and in the cast from `text` to an array. I found it in the keys of sorts, joins and `DISTINCT` that
have many large arrays, in many set-returning calls, and in a long literal of zoned times. These check too, a scan makes at most 32 comparisons without yielding, and large text is parsed by a job.

**Cost.** A decrement and two loads for each such call; see [the measurement](../cost-of-corrections.md).

**Tests.** `test_slow_work_within_one_row_yields_and_times_out`, `test_cast_to_a_large_array_yields` and `test_key_of_many_arrays_is_refused_at_the_row_limit`.
