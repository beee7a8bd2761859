# One name in `etcd_endpoints` that did not resolve stopped every start and every command

**Found by** an independent tester of the operator's tools (a model), by reading.

**Cause.** Names were resolved once, while the options were parsed, and a failure was an invalid option. Running processes were unaffected.

**Fix.** Such an endpoint keeps its name, with a warning, and counts as a member that is down. A request to it starts a lookup on another thread and fails at once, so the
client moves to the next endpoint. Failed lookups are repeated at most once a second. A plaintext connection still needs a loopback address. If no endpoint resolves, the option is invalid as before.

**Rejected.** Dropping the endpoint would shrink the majority that renews a lease, and a node that starts during an outage of DNS would never use that member.
Asio's resolver joins its thread at exit, so a silent DNS server would delay every command.

**Cost.** None was measured. A name that has resolved keeps its address until the process restarts.

**Tests.** `tests/fault/test_etcd_names.py`. The earlier expected failure gave the command no TLS credentials, so it could not have passed.
