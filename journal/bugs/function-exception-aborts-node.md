# An exception in a built-in function aborted the node

**Found by** an independent tester of values and functions (a model), through [a regular expression](regex-optional-iterations-in-loop.md).

**How it showed.** A `std::out_of_range` in one function ended the primary, and each repetition of the statement ended the next one.

**Cause.** The request runner takes every exception that is not an SQL error for possible damage to a tree or the stream, and aborts.

**Fix.** Calls of scalar, set-returning and aggregate functions turn such an exception into XX000. Storage failures still pass, and so do
the exceptions of volatile functions, which are the only ones that change shared state.

I first wanted to catch it around the whole expression, but an expression can hold a subquery that locks rows.

**Cost.** None on the path without an exception, apart from code size.

**Test.** `FunctionFailureTest`. No SQL input is known to throw any more, so it uses a function of its own. `WorkerDefectTest` covers a failed bounds check elsewhere on a worker thread.
