# A listener got no notification after a Close without Sync

**Found by** an independent tester (a model).

**How it showed.** The last message of an idle listener was Close, with or without Flush. PostgreSQL delivers notifications then, and the gateway waited for the next statement.

**Cause.** The gateway did not poll while it held back messages, and took any reply without ReadyForQuery for the start of a transaction.

**Fix.** It polls whenever the input has no complete request, because the node has not seen the held messages. CloseComplete leaves the transaction's state as it was.

**Test.** `test_listener_is_idle_after_a_close_without_sync`.
