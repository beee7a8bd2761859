# A run of dollar signs took quadratic time, and ignored the timeout

**Found by** an independent tester of the limits on statement text (a model).

**How it showed.** `SELECT` with 500,000 dollar signs gave no answer in 15 s, under a timeout of 0.5 s.

**Cause.** The estimate of a script's tokens found the end of the whole word before it looked for the end of a dollar quote's tag, and `$` is a word character.

**Fix.** It stops at the end of the tag.

**Test.** `test_run_of_dollar_signs_is_a_syntax_error`.
