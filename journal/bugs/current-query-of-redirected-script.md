# `current_query()` returned a part of a long script

**Found by** reading.

**How it showed.** In a query of over 64 statements, those that ran on another pair got at most 16 statements as their text, and so did their triggers.

**Cause.** A redirect carries only a window of such a script, so that it is not parsed again for each statement.

**Fix.** The whole text follows the window, after a NUL, in the same mirrored string. It is not parsed. The limits of a call to another pair apply: beyond them, `current_query()` fails with 54000.

**Cost.** Up to 64 MiB more for all redirects of one script, and a new `kRoutingVersion`.

**Tests.** The four tests with `redirected_script` in `test_statement_context.py`.
