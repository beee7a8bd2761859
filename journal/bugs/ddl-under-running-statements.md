# DDL in a routine replaced the trees of a running statement, and pending events kept old row formats

**Found by** three independent testers (models) of routines, limits and applications.

**How it showed.** A trigger that altered the parent of the written partition, or renamed an enum label, made an `INSERT` report and commit rows
that were gone. `REINDEX` in a trigger left the statement's rows out of a unique index. A trigger that created the missing partition left its row
in the default partition. A function that `ALTER TABLE` evaluated could empty the table. `ALTER COLUMN TYPE` beside a deferred trigger event, or
beside the events of a cascade, crashed the primary, and `DROP COLUMN` gave the trigger the next column's value. A renamed label voided the deferred
check of a deleted key.

**Cause.** Each DDL statement had to call `reject_if_in_use` and `reject_pending_checks` itself, and did so only for the table that it named. The list
of used objects came from running plans only, so it lacked maintained indexes, and the tables of `COPY`, of foreign key actions and of DDL.

**Fix.** `CatalogEditor::flush_changes` stores every definition, and now compares it with the stored one. If the columns, trees, bounds or constraints
of a used table change, or the row format of a table with deferred events, it throws 55006. `UsedObjects` collects the plans of all callers with the
indexes that they maintain, and `COPY`, actions and the editor itself add theirs through an `ObjectUseScope`. The editor also refuses to store a
definition that a routine has changed meanwhile, which it used to undo silently. `REFRESH` did that itself with an outdated index, and now rebuilds
it in the same editor. `rewrite_table` refuses to convert a key whose removal has a deferred check, and `validate_partition` covers a default
partition, whose bounds change without its definition.

The first version listed only the ids of the edited tables. The test then showed that `REINDEX` inside `ALTER COLUMN TYPE ... USING` still corrupted
an index. Refusing every change of a used table was rejected: PostgreSQL lets a trigger create an inheriting or referencing table, and
applications rely on that.

A tester of the fix found two regressions. A mere reader of a partition prevented `ATTACH` and `DETACH`, so writers now have a mark of their own. An `AFTER`
trigger could not drop the partition that a cascade had emptied, so an action keeps its table only if it has triggers or queued further actions.
`TRUNCATE` adopts what its `BEFORE` triggers have changed, such as a comment.

**Cost.** PostgreSQL accepts `RENAME VALUE` and `DROP TYPE ... CASCADE` under a running statement, because it stores no labels in rows. Here they fail.

**Test.** `tests/sql/test_nested_ddl.py` crosses 16 kinds of running statement with 23 DDL statements.
