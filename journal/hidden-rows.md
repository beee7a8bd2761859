# Serializable reads through views

## Problem

Two-phase locking locks a scanned range before the filter runs. So a role that could read only a view waited if, and only if, a hidden row
existed and had a writer, and it could see in `pg_stat_activity` whom its own locks blocked.

## Options

Only the chosen one was built. Nothing was timed.

| Option | Result |
|---|---|
| Lock only the rows that pass the filter | Not serializable: a hidden row can become visible, and a new one can appear |
| Keep a snapshot until the commit, and look for newer versions | Retains the undo of all tables for as long as a booking is open |
| Evaluate the filter again on changed rows | Fewer failures, but it needs each statement's plan and outer rows at the commit |
| **Keep the ranges and a sum of the hashes of their entries** | Chosen. It needs no snapshot, and is a few bytes to mirror for each range |

The sum is computed by a second pass over the step's snapshot that ignores the transaction's own writes. Hashing inside the scan would save that
pass, but `SAVEPOINT; INSERT; SELECT; ROLLBACK TO` would then fail at every retry. A visible row that changed during its lock wait counts with its new version.

A transaction without writes validates on one snapshot, which is its position in the serial order. A writer's position is its commit record, so
it locks the ranges first. `NOWAIT` would fail whenever another session has queued for a row that this transaction holds, so it waits for up to 20 ms,
in which it passes such waiters. A check in the step that appends the commit record would need no locks, but a prepared transaction does.

## Costs

They apply only to a role without `SELECT` on the table, at `SERIALIZABLE`, outside a snapshot reader.

- Each range is read three times, twice on the write thread.
- A change of a hidden row gives 40001 at the commit instead of a wait, and that failure still tells the role of the change.
- Until that failure, two statements of the transaction can see different snapshots of the view.

**Tests.** `HiddenRowsTest`, also with random takeovers, and `test_lock_wait_does_not_reveal_a_row_that_a_view_hides`.
