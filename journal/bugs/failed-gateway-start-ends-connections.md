# An upgrade to an address in use ended every connection

**Found by** an independent tester (a model).

**How it showed.** With a `listen_address` in use, or a `socket_directory` that could not be created, SIGUSR2 gave every connection 57P01, and the gateway exited.

**Cause.** `--check` tried no address, and every serving process exited if it could not listen, even if it had connections to continue.

**Fix.** The check of an upgrade binds the port without listening, and creates the directory. Since that can change afterwards, and a crash has no check, only the first serving process exits for such a failure.
A later one serves its connections and keeps trying. The same holds for the status address and the ready file.

**Test.** `test_upgrade_to_an_unavailable_address_is_refused` and `test_crash_keeps_connections_while_the_socket_directory_is_unusable` in `tests/fault/test_gateway_succession.py`.
