# A subscriber that did not read filled the gateway

**Found by** an independent tester (a model).

**How it showed.** The gateway buffered about 10 MB/s for a paused subscriber, until `memory_limit` closed it.

**Cause.** For a transaction with blocked output, the gateway sends an empty request every 100 ms, to restart the idle timeout. It took a stream for a transaction, and there an empty request fetches changes.

**Fix.** A stream gets no such request.

**Test.** `test_paused_subscriber_is_not_closed_for_the_memory_limit` in `tests/fault/test_gateway_closure.py`.
