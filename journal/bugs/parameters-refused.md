# CREATE TABLE AS refused parameters, and a function call one of type void

**Found by** an independent tester of clients (a model).

| How it showed | Cause | Fix |
|---|---|---|
| `CREATE TABLE … AS SELECT … $1` and SELECT INTO failed with 42P02 or 08P01 | DDL was described and run without parameters | The query is planned to infer their types, and their values are bound as constants |
| pgjdbc's `{? = call upper(?)}` failed with 42883 | The parameter for the result counted as an argument | A parameter of type void is dropped from a call |

**Test.** `test_parameters_of_a_table_creation_and_of_type_void`.
