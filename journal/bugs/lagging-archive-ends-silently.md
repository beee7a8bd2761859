# `archive disable` reported success without the commits of a lagging archive

**Found by** an independent tester (a model).

**How it showed.** During an outage of the archive, the command exited with 0 at once, and a restore had none of the outage's commits. `pair delete` did the same, and `archive enable` with another URL never waited.

**Cause.** The wait ended silently at a lag of 5 s, which was meant to keep a dead archive from blocking the command.

**Fix.** All three wait while the archive makes progress. After 10 s without any, the first two fail unless forced, and the third, which is how an operator leaves a lost archive, warns. The message has the missing period and the nodes' errors.

The same kind of tester then found two gaps. A restarted node measures its lag from its start, so a command that had begun earlier saw none. The command now also needs `archive.complete_age_s` of the status,
which only a stored object advances. And it did not wait for a former source of a site switchover, which still archives its last commits.

**Cost.** `archive disable` and `pair delete` need `--force` while the archive is unreachable or the pair has no primary.

**Tests.** In `test_archive_losses.py`: `test_command_that_ends_a_lagging_archive_waits_or_fails`, `test_restarted_members_do_not_hide_the_lag`, `test_forced_command_names_the_commits_that_it_gives_up` and `test_new_url_leaves_the_earlier_commits_in_the_old_archive`.
In `test_site_promotions.py`: `test_former_source_keeps_archiving_until_the_archive_has_its_commits`.
