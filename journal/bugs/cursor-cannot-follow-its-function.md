# A cursor could not follow its function to another pair

**Found by** an independent tester (a model).

**How it showed.** The first `FETCH` from a cursor on a function failed with 0A000, unless the connection was already on the function's pair.

**Cause.** Opening the cursor tied it to the present pair, to which the function's pair sent the `FETCH` back.

**Fix.** A cursor that has returned no row starts again on that pair, if its transaction has not written.
Still open: after a write, the other pair cannot tell which writes precede the cursor, and a cursor `WITH HOLD` may run during the commit, which cannot move.

**Test.** `test_cursor_follows_its_function_to_another_pair`, and `test_held_cursor_or_cursor_of_a_writer_follows_its_function` as an expected failure.
