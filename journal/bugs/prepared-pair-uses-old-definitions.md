# A pair that was still prepared used the old definitions

**Found by** an independent tester (a model).

**How it showed.** A migration committed on its coordinator while another pair was still prepared. A connection that had read its rows there then got the old function body, the old privileges or 42P01 on that pair.

**Cause.** Under two-phase locking, a statement read the latest published catalog without a lock. So did Parse, with a snapshot. Only a sole query noticed the prepared version.

**Fix.** `CatalogStore` waits for a prepared branch that has written the entry being read. Parse binds again after that wait.
A wait at the start of every statement was rejected, because DDL in doubt would then stop the whole pair.

**Test.** `test_function_has_its_new_body_on_a_pair_that_is_still_prepared` and `test_prepared_pair_has_the_names_and_privileges_of_a_visible_commit`.
