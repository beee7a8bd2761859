#include "sql/ddl/type_dependents.h"

#include <algorithm>

#include "sql/binder/definition_binder.h"
#include "sql/ddl/indexes.h"
#include "sql/parser/parser.h"
#include "sql/resolved/deparser.h"
#include "sql/resolved/tree_encoding.h"

namespace holdfast::sql {

TypeDependents::TypeDependents(CatalogEditor& editor, TableDefinition& table,
                               const std::set<ColumnNumber>& changed_columns)
    : editor_(editor), table_(table) {
  const auto is_changed = [&](ColumnNumber number) { return changed_columns.contains(number); };
  for (CheckDefinition& check : table.checks) {
    if (std::ranges::none_of(check.referenced_columns, is_changed)) continue;
    add_expression(check.expression, "check constraints", TypeId::kBool);
  }
  for (IndexDefinition& index : table.indexes) {
    if (std::ranges::none_of(index.referenced_columns, is_changed)) continue;
    indexes_.push_back(&index);
    add_expression(index.predicate, "index predicates", TypeId::kBool);
    for (IndexKey& key : index.keys) {
      add_expression(key.expression, "index expressions", TypeId::kUnspecified);
    }
  }
}

void TypeDependents::redefine_expressions() {
  for (const PrintedExpression& printed : expressions_) {
    *printed.expression =
        editor_.define_locked_expression(*parse_expression(printed.text), printed.options);
  }
  for (IndexDefinition* index : indexes_) resolve_index_types(editor_, table_, *index);
}

void TypeDependents::add_expression(StoredExpression& expression, std::string_view construct,
                                    TypeId target_type) {
  if (expression.is_empty()) return;
  if (expression.refusal) throw_refusal(*expression.refusal);
  expressions_.push_back({&expression,
                          {construct, &table_, target_type},
                          format_resolved_expression(
                              expression, table_, {editor_.open_reader(), editor_.get_context()})});
}

}  // namespace holdfast::sql
