#pragma once

#include <set>
#include <string>
#include <vector>

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

// The CHECK constraints and the indexes on columns whose types are about to change. As in
// PostgreSQL, they are printed with their casts under the old types, and resolved again under the
// new ones. Between the two steps, `table` must neither gain nor lose a constraint or an index.
class TypeDependents {
 public:
  TypeDependents(CatalogEditor& editor, TableDefinition& table,
                 const std::set<ColumnNumber>& changed_columns);

  // Called once the columns have their new types.
  void redefine_expressions();

 private:
  struct PrintedExpression {
    StoredExpression* expression;
    ExpressionOptions options;
    std::string text;
  };

  void add_expression(StoredExpression& expression, std::string_view construct, TypeId target_type);

  CatalogEditor& editor_;
  TableDefinition& table_;
  std::vector<PrintedExpression> expressions_;
  std::vector<IndexDefinition*> indexes_;
};

}  // namespace holdfast::sql
