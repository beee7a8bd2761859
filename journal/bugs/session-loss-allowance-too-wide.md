# Allowing lost sessions turned off checks that do not depend on them

**Found by** a review of the checks that had been loosened (a model).

**How it showed.** By reading. With `Allowances(session_loss=True)`, a commit could be refused before 5 s, and one that failed with 57P02
could appear. `test_random_faults.py` used that allowance throughout, so no time bound was checked under random faults on real processes.

**Cause.** One flag stood for every consequence of a double failure. Besides, the code of a lost session used to be 08006, which the
recorder also uses for a closed socket, so it had to count as an unknown outcome.

**Fix.** An early refusal is a violation under every allowance, and 57P02 counts as a rollback. Overlapping faults of several machines
still have no time bound, because none is promised. A second test gives the same random faults to one member at a time, with no
allowance, and heals the links only after every client has made progress. On a busy machine its longest stall was 0.35 to 1.79 s in 24 seeds, and 0.84 s in two
on 2 cores.

**Tests.** `test_random_faults_of_one_node_need_no_allowance`, `test_allowance_covers_only_its_own_consequences` and
`test_only_a_lost_session_is_a_definite_rollback`.
