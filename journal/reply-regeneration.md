# Mirroring read replies, or regenerating them

## Problem

A client that lost a reply sends its request to the new primary, and must get the same bytes. So every
reply was in the stream, which had 912 bytes a statement on the booking mix. The target is 300. FETCH
rows were 563 of them, and RowDescription messages 98.

## Options

| option | result |
|---|---|
| Mirror every byte | The first design. Simple, and right for every statement. |
| Leave the request unfinished on the standby, and run it again | Not built. The standby would lack the state after the request, which the next request needs. |
| Compress the stream | Not built. It adds work for each byte to the engine thread, which limits the rate. |
| **Mirror the state, and a recipe for a cursor's rows** | Chosen. |
| **Number each RowDescription** | Chosen. |
| Regenerate autocommit reads too | Not built. An idle session would have to pin its last snapshot until its next request, which can be hours later, and keep all undo alive. |

## When rows can be read again

The session's state after the step is mirrored as before. Only the span of DataRow messages is replaced,
by the portal's name, its view, its index and position before the step, the row count, the formats, and
the size and hash of the bytes. A node reads the rows again only if the request is repeated. All of these must hold:

| condition | otherwise |
|---|---|
| The step continues a named portal or cursor in a transaction block, and only Sync follows it | A later statement or the commit could change the rows |
| The transaction has two-phase locks or its own snapshot | The snapshot of a READ COMMITTED cursor ends with its last row |
| The plan is one scan without LIMIT | A limited scan locks its range in segments, whose ends depend on rows that it has not locked |
| Every function is immutable, no output is an OID alias, and no literal is a `regclass` | The text depends on the time or the catalog |
| The query text is at most 16 KiB | Parsing it can fail on an exhausted memory budget |
| No SKIP LOCKED | Others can change which rows are returned |
| The reply is not partial, has no notice in the span, and the span has 128 bytes or more | A cancel applies between the parts of a reply; a recipe costs about half that size |

The repetition checks no privilege and forces the original index, because a REVOKE or a CREATE INDEX may
commit in between. It takes no lock and checks no memory limit, because the first execution did both. An image holds the recipe even on a node that has the rows, so the digests of all nodes
agree, and the recipe survives any number of takeovers. If the repetition fails or its hash differs, the
session ends with 08006; it never gets other bytes.

A RowDescription is defined in a record of its own, because a joining follower skips the records of sessions
that it lacks. The primary forgets what it has defined at each image round, and after 1,024 entries.

## Measurements

Commit 7cd6d9e has both designs, behind `HOLDFAST_MIRROR_ROWS` and `HOLDFAST_MIRROR_DESCRIPTIONS`. Commit
ba26cf0 removes the switches. [reply-release.md](reply-release.md#method) gives the method. Variants alternated.

| | mirror everything | number the descriptions | regenerate rows | both |
|---|---|---|---|---|
| Stream bytes a statement, `bench/engine` | 912 | 814 | 349 | 251 |
| Engine time, µs a statement, `bench/engine` | 9.8, 12.9, 9.2 | 9.4, 14.1, 9.4 | 12.2, 11.7, 9.1 | 12.2, 10.3, 8.8 |
| One machine: thousand statements/s | 57.2, 50.6, 61.5 | 56.5, 54.0, 59.6 | | 70.2, 59.5, 58.0 |
| One machine, 10,000/s: p50, µs | 162, 507, 217 | 138, 168, 176 | | 158, 155, 165 |
| The same: p99 | 575, 7839, 1719 | 503, 719, 667 | | 1055, 691, 659 |
| Separate machines, 1,024 sessions: thousand statements/s | 33.9, 34.2, 43.8 | | | 36.8, 50.5, 40.2 |
| The same, 2,048 sessions | 53.3, 45.1, 43.7 | | | 41.4, 56.9, 55.5 |
| Separate machines, 1,000/s, run at the same time: p50, ms | 3.74, 5.18, 5.44, 4.48, 4.90 | | | 3.74, 5.18, 5.44, 4.45, 4.74 |

The stream shrinks to 28%, which is 15 MB/s instead of 55 MB/s for each follower at 60,000 statements/s.
The mean saturation rate is 11% higher on both kinds of setup, but the runs overlap, and the engine's own
time shows no change beyond the noise. Latency is unchanged: the slow runs of the first column each began
a series, and have no known cause in the product. The price is about 440 lines, and a list of conditions that
a new plan type or lock mode must respect.

## Wrong guesses

- The first build saved only the descriptions. It asked `Expression::volatility`, which counts every parameter
  and literal as stable, so no plan qualified.
- A step yields when its time slice is used, and the frame sealed then would hold the rows. The runner now
  goes on to Sync without yielding.
- The first version locked the rows again, on the belief that requesting a held lock cannot fail. It failed for a
  FOR KEY SHARE row that another transaction had updated, and each request checks the memory limits: a FETCH whose
  own locks crossed `transaction_memory_limit`, or an exhausted budget on the new primary, ended the session.
- Table locks seemed to protect everything that the query names. A `regclass` literal locks nothing, so a DROP or a
  RENAME of its relation ended the session.
- The simulator's cursor had rows of 12 bytes, so its first 300 seeds regenerated nothing. Its rows are now wider.

## Autocommit scans

With autocommit results of 1,000 rows, the write thread, the standby and the spare had 42% of the servers' samples.
Running a repeated request on a newer snapshot would avoid that, but would change its reply. So the recipe holds the plan, the parameters and the
snapshot, which the session pins until its next request. An idle session would then block the purge, so after 20 ms the rows are mirrored after all.
Busy connections thus save the copies, and others only the wait. It covers single scans, also with a LIMIT, of at least 32 rows that fit one reply; joins and larger results are still mirrored.
The gain was not measured by itself.

At first, a failed repetition of such a scan ended its session, as that of a FETCH does. But its transaction has ended without an effect, so an
error describes the session's state as truly as the rows do, and the statement now fails with 40001. That does not hold in a transaction block.
A client may still get the former primary's reply after it has repeated the request, and would then not know that its transaction has failed.
