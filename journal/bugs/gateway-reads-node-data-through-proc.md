# A process with the gateway's user could read a node's data through /proc

**Found by** an independent tester of the operator's tools (a model).

**Cause.** All services run as one user. The gateway's unit hides `/var/lib/holdfast`, but `/proc/PID/root` of a node showed it again.

**Fix.** Nodes and the etcd proxy clear `PR_SET_DUMPABLE`. A user of its own for the gateway would also stop signals, but every installation would have had to
change the owners of its secrets.

**Cost.** Those processes write no core files, which the units already forbade, and a debugger needs `CAP_SYS_PTRACE`.

**Test.** `test_process_of_the_same_user_cannot_inspect_a_node` in `tests/fault/test_secrets.py`. systemd itself was not run.
