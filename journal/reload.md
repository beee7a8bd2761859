# Rotating secrets without a restart

## Problem

SIGHUP ended a process, and a new cluster secret needed a stop of the whole fleet. A spare with another password joined silently, and logins failed two takeovers later.

## Decisions

- **A secret's file has one or two lines: the first is used, and both are accepted.** The initiator of a handshake proves the first. The acceptor tries each, and answers with the one that matched, so the messages are unchanged.
- **A reload parses all options into a new object**, and loads every TLS directory, before it changes anything. Only secrets, certificates and the log level then take effect. The other options are read by several threads without locks.
- **A node keeps a verifier for each combination of secret and password.** The administrator's salt derives from the cluster secret, and a login may get it before a reload or takeover and send its proof afterwards. The same keys sign the notices.
- **The name of the tmpfs directory no longer depends on the cluster secret.** A rotation would have counted as a reboot at the next start.
- **Differing settings are reported, but do not fail `/ready`.** Every rolling restart with edited options, and every rotation, has such a difference for a while, and its wait for readiness would never end.
