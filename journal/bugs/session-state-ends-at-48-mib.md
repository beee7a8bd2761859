# A distributed session's state was refused from 48 MiB

**Found by** a reviewer (a model), as a regression of [its bound](unbounded-portable-state.md).

**How it showed.** Four prepared statements of 15 MB each failed with 54000, although they fit one message.

**Cause.** The bound left 16 MiB of a request for the statement that accompanies the state.

**Fix.** The bound is 63 MiB, and a request's first message no longer counts toward its limit. A large statement therefore no longer ends a connection that has a large state.
`test_statement_is_refused_before_the_state_is_too_large_to_move` now needs five such statements instead of four.

**A failed attempt.** Doubling the request's limit let a state of over 64 MiB from `set_config` reach the pair, and the connection hung instead of ending. Each part now has its own limit.

**Test.** `test_statements_of_57_mib_follow_their_connection`.
