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

A narrower shortcut was also examined: a standby notes on disk that it is about to send a takeover, and a successor without that note continues as the same
member. It would not help when the primary restarts, a disk that returns to a snapshot loses the note, and the successor lacks the sessions that its
predecessor had acknowledged, although the record lets it take over.

[A restart of the spare](spare-restart-without-etcd.md) has the same effect.

**Test.** `test_replies_resume_when_a_member_restarts_while_etcd_is_down` is expected to fail.
