# A cursor of all pairs filtered by the settings of its `DECLARE`

**Found by** `test_cursor_filters_by_the_setting_of_its_first_fetch`, as an expected failure.

**Cause.** The pairs run their fragments when the cursor is opened.

**Fix.** If the fragment of a paged scan reads a setting, its first page is empty. Each pair then evaluates it when a `FETCH` asks for its rows.

| option | verdict |
|---|---|
| Keep such conditions out of a cursor's fragments | The cursor would lose its index and gather whole tables, although settings rarely change. Not built. |
| Run the cursor again at its first `FETCH` | It would see the transaction's later writes, and [be bound again](redirected-cursor-is-bound-again.md). Not built. |
| An empty first page | Chosen |

**Cost.** Such a cursor asks the pairs one after another, and takes its read locks at `FETCH`.

**Still open.** The fix did not reach cursors that are no paged scans: with a sort, a join, a view, a policy, a routine, a locking clause or `WITH HOLD`.
A setting that changes between two fetches affects only later pages.

**Tests.** Those with `cursor` in `test_fragments.py`. Two are expected failures.
