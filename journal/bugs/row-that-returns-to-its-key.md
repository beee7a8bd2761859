# Open: following a row that returns to its former keys takes quadratic time

**Found by** an independent tester of the core (a model).

**How it shows.** A READ COMMITTED update waits while a row moves between two primary keys. It answers correctly, but 0.9 s late after 5,000 moves, and 5 to 6 s late after 10,000. Other sessions continue, and it can be cancelled.

**Cause**, by reading. `RowTracker` walks a key's markers from the newest for each move that it follows.

**Why it is not fixed.** No fix was attempted. The tracker could keep each key's markers between two publications.

**Test.** None, because only a time would show it.
