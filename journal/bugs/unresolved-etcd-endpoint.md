# One name in `etcd_endpoints` that did not resolve stopped every start and every command

**Found by** an independent tester of the operator's tools (a model), by reading.

**Cause.** Names were resolved once, while the options were parsed, and a failure was an invalid option. Running processes were unaffected.

**Fix.** Such an endpoint keeps its name, with a warning, and counts as a member that is down. One thread for each name repeats the lookup every second. Until that succeeds, a request to it fails at once, so the
client moves to the next endpoint. A plaintext connection still needs a loopback address. If no endpoint resolves, the option is invalid as before.

**Failed attempt.** At first each client looked a name up only when it needed that endpoint. A tester of the fix (a model) failed the machine with the primary, the working endpoint and a name
server together: the takeover took 6.7 s, or never came if that was the only name server.

**Rejected.** Dropping the endpoint would shrink the majority that renews a lease, and a node that starts during an outage of DNS would never use that member.
Asio's resolver joins its thread at exit, so a silent DNS server would delay every command.

That tester also found by reading that two names of one member could count twice in the majority for a lease. An endpoint that did not resolve at the start then counted as a member, but never as an answer,
which [a later fix](majority-read-misses-members.md) corrects.

**Cost.** None was measured. A name that has resolved keeps its address until the process restarts.

**Tests.** `tests/fault/test_etcd_names.py`. The earlier expected failure gave the command no TLS credentials, so it could not have passed.
