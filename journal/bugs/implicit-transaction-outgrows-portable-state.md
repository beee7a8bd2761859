# Large settings end the connection in an implicit transaction (open)

**Found by** an independent tester (a model).

**How it shows.** A session has 36 MB of settings. One query string calls `set_config` and then updates rows of several pairs. The connection ends instead of getting 54000.

**Cause.** `check_portable_settings` counts the settings of the transaction's start only in a transaction block, but an implicit transaction moves them too.

**Attempt.** Counting them in every transaction refused a single `set_config` above 31 MiB, and was undone. A check when the session moves has not been attempted.

**Test.** `test_connection_outlasts_large_settings_in_an_implicit_transaction` in `tests/distributed/test_session_state_size.py`, an expected failure.
