# An idle listener never learned that its session was lost

**Found by** an independent tester (a model).

**How it showed.** After both members had restarted, a listening connection stayed open and got neither notifications nor an error.

**Cause.** A gateway learns of a lost session from the reply to a request, and an idle listener sends one only after a hint of the primary.

**Fix.** With each new route to a primary, the client acts as if every session that has ever had a hint had another. The resulting poll finds
the loss, and the gateway closes the connection. A primary sends a hint to a client that takes over a listener, as after a gateway's crash.

**Cost.** One request for each listener after a takeover.

**Test.** `tests/fault/test_lost_listener.py`.
