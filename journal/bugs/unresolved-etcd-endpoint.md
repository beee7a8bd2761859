# Open: one name in `etcd_endpoints` that does not resolve stops every start and every command

**Found by** an independent tester of the operator's tools (a model), by reading.

**Cause.** Names are resolved once, while the options are parsed, and a failure is an invalid option. Running processes are unaffected.

**Why it is not fixed.** Dropping the endpoint would shrink the majority that renews a lease, and a node that starts during an outage of DNS would never use that member.
A fix has to resolve names when it connects, and check there that a plaintext address is a loopback address. It was not attempted.

**To avoid it,** list addresses, or remove a name from the configuration before removing it from DNS.

**Test.** `test_command_works_although_one_etcd_endpoint_does_not_resolve` is expected to fail.
