# An idle gateway closed its port before its successor could start

**Found by** an independent tester (a model).

**How it showed.** Between SIGTERM and the start of the next gateway, connections were refused, although the manual promised that they are served until the successor listens.

**Cause.** The gateway exited as soon as its earlier sessions had ended, which without a transaction took about 60 ms.

**Fix.** It listens for at least 3 s, unless a successor has taken over or systemd keeps the listeners. Waiting for all of `drain_timeout` was rejected: a gateway cannot tell a restart from a stop, and each stop would take 30 s.

**Cost.** Outside systemd, a stop by SIGTERM takes 3 s. A successor that needs longer must be started before the signal.

**Test.** `test_gateway_without_sessions_listens_while_its_successor_starts`.
