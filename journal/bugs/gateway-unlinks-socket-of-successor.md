# A stopping gateway deleted its successor's Unix socket

**Found by** an independent tester (a model).

**How it showed.** The successor started, the predecessor crashed or was upgraded, and then got SIGTERM. Every Unix login failed from then on.

**Cause.** A new serving process took the path's present inode for that of its inherited listener.

**Fix.** It connects to the path, and compares the peer credentials with those of its listener. This needs no stored state, so it also covers a listener from systemd.

**Test.** `test_stopping_gateway_leaves_the_unix_socket_of_its_successor` in `tests/fault/test_gateway_succession.py`.
