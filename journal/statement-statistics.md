# Statement statistics and the audit log

**Problem.** An operator could see neither which statements use a pair's time, nor who changed its schema. Neither answer may slow bookings.

## Counters

| option | verdict |
|---|---|
| Counters in each cached plan | Not built. Eviction and DDL would lose counts, and `BEGIN`, `FETCH` and `COMMIT` have no plan. |
| One table for the node | Not built. Every worker would write the same few cache lines. |
| Mirrored counters | Not built. They would add stream bytes for data on which no answer depends. |
| A table for each worker, behind its own mutex | Chosen. A reader needs no message to a worker. A statement pays a clock read, an uncontended lock and a lookup. |

The id is a hash of the shape that the statement cache already uses, so texts that differ in white space have separate rows. Hashing the displayed
1,024 bytes would have merged the queries of an object-relational mapper, whose column lists fill that. Hashing the raw text where the fast scanner
gives up would have let a reader of the view test guesses of a password.

## Audit lines

The node's logger queues its lines, drops the oldest when the queue is full, and loses the queue in a crash. A commit can reach the standby before the
line reaches the file, so a committed DDL statement could be missing.

| option | verdict |
|---|---|
| The worker writes the line | Not built. A blocked pipe would stall all of its sessions. |
| Events in the mirror stream, logged by every node | Not built. It would survive a lost machine, but needs a new record, and triples the lines. |
| The statement waits for a background thread to write the line | Chosen. Only audited statements wait. |

The first classifier looked for a `query` member in each kind of statement, and so put plain queries and DML, which are their own query, in `misc`.
