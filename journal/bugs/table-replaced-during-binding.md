# A query failed with 42P01 although its table always existed

**Found by** `test_cached_plans_follow_concurrent_ddl` under ThreadSanitizer, whose slowness widened the window. The sanitizer itself reported nothing.

**How it showed.** One transaction dropped a table and created it again. A serializable query beside it failed with `relation "items" does not exist`.

**Cause.** Such a query reads the latest catalog entries one by one. It read the old table's name, and after the commit found no definition. A failed binding was repeated
only if DDL was still in progress, and this DDL had just ended. Any other error of a half-seen migration escaped in the same way.

**Fix.** After an error about names, types or literals, the binder always checks whether the entries that it read have changed, and then starts again. COPY, which has no plan, does the same for its table.
Reading only the name again would have left a `regclass` constant of the old table in a cached plan.

**Cost.** A statement that fails in the binder reads its catalog entries once more.

**Test.** `test_table_that_is_replaced_during_the_binding_is_found`. COPY's window is two adjacent reads, which the random yields of the virtual event loop
reach in `CopyTest.FindsATableThatIsReplacedWhileItsNameIsResolved`.
