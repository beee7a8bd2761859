# The idle timeout ended a session that was sending a pipeline or reading a reply

**Found by** two independent testers of the clients (models).

**Symptom.** With `idle_in_transaction_session_timeout = 2s`, psycopg's `executemany` from a slow generator lost its transaction, and so did a
client that read a 60 MB row at 12 MB/s.

**Cause.** The gateway holds messages back until Sync, and buffers replies. The node sees neither.

**Fix.** While a session in a transaction has whole messages held back, or over 256 KiB of unsent output, the gateway sends an empty request
every 100 ms. Forwarding the held messages instead could have split a Bind from its Execute, and would not cover the reply.

**A second cause**, which an independent tester of this fix found (a model): the node started the timer after every request, so it also ran after an Execute and a Flush.
PostgreSQL starts it with ReadyForQuery. The session now mirrors whether a message has followed the last one, and has no timer until the next. The
remaining data of a failed COPY does not count as such a message, because no ReadyForQuery follows it. `test_session_is_not_idle_before_sync` shows it.

**Cost.** Ten requests a second for each such session. A timeout below 100 ms still ends it.

**Tests.** `test_pipeline_is_not_idle` and `test_idle_time_starts_when_the_reply_has_been_read`.
