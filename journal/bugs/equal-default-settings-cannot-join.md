# Pairs with equal default settings could not join a database

**Found by** a reviewer (a model), as a regression of [the check of a joining pair](used-pair-joins-a-database.md).

**How it showed.** After the same `ALTER ROLE ALL SET` on each pair, `database create` and `add-pair` refused them.

**Cause.** Each pair checked only itself, so it had to refuse any change.

**Fix.** The commands compare `pg_db_role_setting` between the pairs, and the pairs ignore those entries. An added pair erases its own as it joins, and gets the database's with the catalog. So a `RESET` during the addition leaves no difference.

**What remains.** Other changes of built-in objects, such as of the schema `public`, are still refused, also if they are equal.

**Test.** `test_pairs_with_equal_default_settings_can_join`.
