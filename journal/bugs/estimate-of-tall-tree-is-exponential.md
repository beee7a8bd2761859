# The planner's estimate of a tall tree aborted the primary

**Found by** `test_tree_of_the_former_maximum_height_opens_and_grows`.

**How it showed.** Once, a query after a takeover blocked the event loop for 10 s. Thirty repetitions passed; a debugger on slower runs then showed a
worker deep in `count_leaves`.

**Cause.** The estimate visits the middle and the last child of each inner node. In a node with one child they are the same, so a chain of such
nodes, which a purge leaves, took exponential time. The first guess was the loop that loads missing pages, and was wrong.

**Fix.** An only child is visited once.

**Test.** `test_planner_estimates_a_tall_tree_that_is_almost_empty`.
