# The text of a nested record stalled all sessions for 3 to 6 s

**Found by** an independent tester of the limits (a model).

**How it showed.** A statement of 221 bytes, with 31 nested `ROW`s around 1,900 quotes, took up to 1.4 GB before it failed with 54000. Commit c5539ba took 0.5 s.

**Cause.** Each level doubles the quotes. [A fix for large stored values](row-text-over-value-limit.md) had raised the limit on all lists' text to 257 MiB, and it was checked only after the text was built.

**Fix.** The size is computed first, and a record inside a list has the limit of a value again, because no stored value has one. The refusal takes 0.2 s.
With only the earlier check and a faster loop, it still took 2.5 s.

**Test.** `test_nested_record_is_refused_at_the_value_limit`.
