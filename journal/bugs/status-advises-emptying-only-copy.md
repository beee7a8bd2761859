# `holdfast status` advised emptying the only copy of commits that a promotion had given up

**Found by** two independent testers of the operator's tools (models).

**How it showed.** A retired node with such a commit at the end of its log, or in `superseded-*` files, said "empty the data directory".

**Cause.** The check compared only commits whose publication was on disk, and only those of the current files.

**Fix.** It uses `is_superseded()`, the rule by which a returning node keeps its files, and never advises emptying a directory with such files.

**Test.** `test_retired_node_keeps_commits_that_a_promotion_gave_up` in `tests/fault/test_promote.py`.
