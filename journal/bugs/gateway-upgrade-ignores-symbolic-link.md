# SIGUSR2 restarted the old program after a symbolic link had changed

**Found by** an independent tester (a model).

**How it showed.** The gateway logged an upgrade, and still ran the old program.

**Cause.** The supervisor remembered the target of `/proc/self/exe`, in which every link is resolved.

**Fix.** It remembers the path by which it was started, and passes that to the next program.

**Test.** `test_upgrade_follows_a_changed_symbolic_link` in `tests/fault/test_gateway_succession.py`.
