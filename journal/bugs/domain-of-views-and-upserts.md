# A view ignored its column's domain default, and an upsert tested a kept value

**Found by** `test_combined_features_match_postgres`, and an independent tester (a model).

**How it showed.** An INSERT into a view stored the table's default where PostgreSQL stores the domain's. `ON CONFLICT DO UPDATE` failed on an
unassigned column that violates a NOT VALID constraint of its domain.

**Cause.** Only explicit defaults of views counted. An upsert declared every column as assigned, to compute the generated ones.

**Fix.** A view column has the default of its domain. An upsert declares only the assigned columns of domains.

**Test.** `tests/sql/scripts/input_modifiers.18.sql`.
