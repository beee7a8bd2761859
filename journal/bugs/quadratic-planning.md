# Quadratic planner steps did not yield, and the primary aborted

**Found by** an independent tester of limits (a model): an `OR` of two chains of 100,000 terms, a long `IN` list against that of a partial
index, and a `NATURAL JOIN` of wide `VALUES` lists each passed the 10 s after which a node takes itself for stuck.

**Cause.** Loops compared each term with all others, and never checked for interrupts. I then tried 27 more shapes of up to 50,000 terms.
Three of them aborted the primary too (volatile outputs, `DISTINCT ON` and join conditions, each against many sort keys), and one
overran its timeout by 4 s (many derived tables).

**Fix.** An `OR` yields bounds for the first 64 comparisons of its first branch. The proof that a partial index applies gives up after two
million steps. `VALUES`, sort and group keys, and joins have PostgreSQL's column limits. The other loops check for interrupts, and so yield.

**Cost.** A partial index with a list of over about 1,400 values serves only a query with the same list, or a shorter one in proportion.

**Test.** `tests/sql/test_large_conditions.py`.
