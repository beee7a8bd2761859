# The gateway ended an idle transaction within the grace period of a takeover

**Found by** an independent tester (a model), by reading.

**How it showed.** A transaction on two pairs had an `idle_in_transaction_session_timeout` of 3 s, and the primaries were killed after 2 s. It ended after 4 s, and on one pair it lasts 5 s or more. The client had been idle for all that time.

**Cause.** [The gateway's own timer](lost-end-notice-keeps-locks.md) expired 1 s after the timeout, although the pair had postponed its deadline.

**Fix.** If the epoch or the state of the active pair's primary has changed since the reply, the gateway waits 2 s longer. That covers a takeover that ends within 1 s after the timeout.

**Cost.** If that pair is down or has restarted, the other pairs keep the transaction's locks 2 s longer.

**Test.** `test_takeover_postpones_the_idle_timeout`.
