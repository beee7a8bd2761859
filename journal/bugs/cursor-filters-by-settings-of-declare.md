# A cursor of all pairs filtered by the settings of its `DECLARE`

**Found by** `test_cursor_filters_by_the_setting_of_its_first_fetch`, as an expected failure.

**Cause.** The pairs run their fragments when the cursor is opened.

**Fix.** If the fragment of a paged scan reads a setting, its first page is empty. Each pair then evaluates it when a `FETCH` asks for its rows.
Any other cursor of all pairs starts again at its first `FETCH` if a custom setting has changed, under the conditions on which one [follows its function](redirected-cursor-is-bound-again.md).

| option | verdict |
|---|---|
| Keep such conditions out of a cursor's fragments | The cursor would lose its index and gather whole tables, although settings rarely change. Not built. |
| Run the cursor again at its first `FETCH` | Only while the transaction has not written and the binding would be the same |
| An empty first page | Needs neither condition, but only a paged scan has pages |

**Cost.** Such a paged scan asks the pairs one after another, and takes its read locks at `FETCH`. A cursor that starts again gathers its rows twice.

**Still open.** A cursor that is no paged scan cannot start again if it locks rows or is `WITH HOLD`, if its transaction has written, or if a built-in setting has changed. It then [fails with 0A000](fragments-read-settings-indirectly.md).
A setting that changes between two fetches affects only later pages.

**Tests.** Those with `cursor` in `test_fragments.py`. Two are expected failures.
