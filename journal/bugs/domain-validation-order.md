# ALTER DOMAIN validated its tables in an order that depended on their ids' bytes

**Found by** `test_ddl_is_refused_during_a_statement_on_its_table[domain_check]`, which failed once and then passed alone.

**How it showed.** A constraint's routine altered a later table of the domain, and got 55006, because that table had already been validated.

**Cause.** The tables came in the order of their dependency keys, which do not sort by id. The order changed with the number of objects that earlier tests had created.

**Fix.** They are sorted by id, which is the order of creation.

**Test.** `test_domain_validates_its_tables_in_the_order_of_creation`.
