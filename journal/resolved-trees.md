# Definitions are stored as resolved trees

## Problem

Releases up to 0.2.0 stored views, defaults, CHECK conditions, generation expressions and index expressions as SQL text, and bound that
text again at each use. Its meaning then depended on names, `search_path`, input rules and overloads, all of which change. Seven modules
rewrote the text to pin one of those down, and each left cases open: see, for example,
[stored text read by new rules](bugs/stored-text-read-by-new-rules.md) and [a rename that changed a natural join](bugs/rename-changes-natural-join-view.md).
Whatever a view used could not be renamed.

## Options

Only the last one was built.

| Option | Consequence |
|---|---|
| Store the syntax tree with annotations | The binder still decides at each use whatever an annotation omits, which is the same class of bug |
| Let the binder emit a stored tree besides its bound query | No extra pass for plain statements, but a second reader must turn stored trees into bound queries, so that logic exists twice |
| Store the bound query | It has slots, folded constants and expanded views, so each change of the planner's input would change the data format |
| Split the binder into resolution and lowering, and store what lies between | One more tree for each planned statement. Names and types are decided in one module, and stored definitions take the path of every statement |

[The module's README](../src/sql/resolved/README.md) has the structure and the invariants.

- Checks that compare expressions, as for `GROUP BY`, stayed in lowering. They depend on the values of literals, which the
  [plan cache](plan-cache.md) turns into parameters. So a second pass repeats only the lowering.
- Columns of type `pg_node_tree` still hold SQL text. With encoded trees, a client could hand arbitrary bytes to `pg_get_expr`.
- A collation conflict fails during resolution. PostgreSQL reports some only when a row reaches the operator, which would need a
  collation in each bound call.

## Wrong guesses

- The deparser first expanded `BETWEEN` and `IN` into comparisons, as PostgreSQL does. That repeats the operand, and the text of 30 nested
  `BETWEEN` exceeded 64 MiB. A shared operand is now printed once, in the original syntax.
- A key of `string_agg(DISTINCT code, ',' ORDER BY code)` was printed without the cast that its argument shows, so PostgreSQL rejected the dump.

## Verification

- `resolved_tree_test.cpp` checks for 3,000 generated expressions that the text of a tree resolves to the same tree. It found lost type
  modifiers in array casts and `IN` lists. The test also decodes trees of each stored version.
- `test_deparser.py` compares the text with PostgreSQL 18's, and restores generated views in both directions.
- `tests/fuzz/tree_targets.cpp` fuzzes the decoder.

## Cost

Instructions inside `plan_statement`, counted by callgrind in one run of three transcripts of `sql_test` at `-O1`. The two builds also differ in
other changes to the planner, and the counts include any initialization on first use.

| Transcript | With text | With trees |
|---|---:|---:|
| `planner_generated` | 244.6 million | 241.4 million |
| `queries` | 18.0 million | 18.7 million |
| `writes` | 12.6 million | 8.7 million |
