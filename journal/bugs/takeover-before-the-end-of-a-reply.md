# A takeover split a transaction whose reply was waiting for a log sync

**Found by** an independent tester (a model).

**How it showed.** A function drew a sequence value and was redirected, and the primary died during the sync. The next prepared statement committed alone on another pair, and `COMMIT` succeeded without the function's write. Scripts also got 08P01.

**Cause.** The last step was mirrored before that wait, but not the knowledge that the reply had redirected the request or called other pairs. The new primary ran a further step, and declared the connection movable.

**Fix.** A runner first derives that knowledge from the directives in the mirrored reply, and ends the reply if it is due. That covers any suspension between steps. The wait precedes the reply's other changes, and a `Redirect` also clears the gateway's flag.
The tester's load still got 08P01 after that: the wait had used up the session's mark, so the end of the reply was sent without being mirrored. It now marks the session again.
Syncing after the reply had ended would let a repeated request pass the wait.

**Test.** `tests/distributed/test_unfinished_replies.py`.
