# `drain-pair` advised deleting an unrelated pair that was down

**Found by** an independent tester (a model), by reading.

**How it showed.** A database had once lost a pair. For any pair outside it that did not answer, the command then printed that it had left the database and could be deleted.

**Cause.** The directory keeps no id of a removed pair, so only that pair can tell which one it was. A silent pair was taken for it, so that the command can be repeated after an abandonment.

**Fix.** The command still waits for the branches of all removed pairs, but says that it cannot tell whether the silent pair has other data.

**Test.** `test_drain_does_not_advise_deleting_an_unrelated_pair_that_is_down`.
