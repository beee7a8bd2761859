# A dumped view's column took the new name of a renamed enum type

**Found by** an independent tester of clients (a model).

**How it showed.** After `ALTER TYPE status RENAME TO outcome`, the dump of `SELECT 'sold'::status` restored with a column `outcome`, or failed
with 42703 if the view referred to that column.

**Cause.** A cast gives its output the name of its type, and the dump wrote the present name.

**Fix.** The binder records such outputs, and the view's text gives them an alias if the type has been renamed. A cast inside CASE or
COLLATE, which passes the name on, gets none.

**Test.** `test_renamed_enum_type`.
