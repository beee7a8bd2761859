# Open: a member that restarts while etcd is down does not bring the replies back

**Found by** an independent tester of client histories (a model).

**How it shows.** etcd is down, and a member is killed and started again. All three nodes run, but no reply leaves, and requests fail with
08007 after 30 s. The manual promised replies when "either returns".

**Cause.** The record names a process, and the restarted one is another. Only a write to etcd replaces it.

**Why it is not fixed.** The shortcut would be for the primary to reply once its standby is known to have ended. But the ended process may
have sent a takeover that etcd has applied, or applies when it returns. Its candidate or its next incarnation then serves under that record,
possibly while the old primary still cannot reach etcd. The restarted process does not know what the old one sent. If the primary is the one
that restarted, the standby would have to start an epoch that etcd has not issued. A safe version needs the three nodes to agree on members
among themselves, with promises on disk, which is a second consensus protocol beside etcd. It was not attempted.

The manual now says that the member must not have restarted. No commit is lost, and the pair resumes with etcd.

Since [the lease](cut-off-pair-after-promotion.md), a restart of the spare has the same effect, because a node learns its pair only from etcd.
Its refused connections cannot count for the lease: a firewall that rejects packets looks the same. That case could be fixed by starting
a node from a stored assignment, which was not attempted.

**Tests.** `test_replies_resume_when_a_member_restarts_while_etcd_is_down` and its counterpart for the spare are expected to fail.
