# The next gateway process lacked three things that its predecessor knew

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A client sent `COMMIT` and Terminate, and closed its socket. A crash then dropped the `COMMIT`, and the locks stayed for 10 s. | The checkpoint ended with the socket, although the session ran on. | Such a session keeps its checkpoint and its shut-down descriptor. The next process resumes it as usual, and finds the socket closed. |
| An idle listener was never told that its session was lost, if the gateway was upgraded or crashed during the pair's outage. | Only the former process knew that it listens, and a lost session sends no hint. | The checkpoint says so, and the next process polls the session once. |
| A gateway was killed while an upgrade drained TLS connections. Their locks stayed for 10 s after its restart. | Each serving process emptied the file of client ids. | It appends while a former process drains, up to 1 MiB. |

**Cost.** The stored form of connections has changed, so SIGUSR2 from an earlier program is refused. That poll is a request, so the listener gets an error if the pair has no primary for 30 s more.

**Tests.** `test_messages_before_terminate_run_after_the_socket_has_closed`, `test_idle_listener_learns_of_a_session_that_was_lost_meanwhile` and
`test_restarted_gateway_frees_the_locks_of_a_draining_process`.
