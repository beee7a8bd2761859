# COPY and arrays did not accept the names of regclass, regtype and regnamespace

**Found by** three independent testers, of values, of clients and of earlier leads (models).

**How it showed.** A dump of a `regclass` column failed to load with 22P02, as did `'{seats}'::regclass[]` as a literal or a parameter.
`ARRAY['seats'::regclass]::text` failed with 42846.

**Cause.** Names need the catalog, so only scalar casts translated them. COPY used the input function, which reads numbers, and the cast of an
array's elements used a registry without the catalog's casts.

**Fix.** COPY, parameters and literals all use the cast from text, which exists for the arrays too. A stored `regclass[]` literal gets
qualified names, and a view depends on the objects in it.

**Tests.** `tests/sql/scripts/object_names.sql`, `test_array_of_names_as_a_parameter` and `test_names_and_byte_order_marks`.
