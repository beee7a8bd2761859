#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "sql/catalog/definitions.h"
#include "sql/parser/ast_expression.h"
#include "sql/resolver/binding_context.h"

namespace holdfast::sql {

// Lets the catalog's migration resolve SQL text with the meaning that it had in the release that
// stored it. While BindingContext::released_text_rules is set, relation names ignore the search
// path (see qualify_stored_name) and need no privilege.
class ReleasedTextRules {
 public:
  virtual ~ReleasedTextRules() = default;

  // Returns the node to resolve instead of `expression`, or null. Its children are passed in turn.
  virtual ast::ExpressionPtr replace_expression(const ast::Expression& expression) = 0;
  // Returns the text to convert to `target` instead of the untyped literal `text`, if it differs.
  virtual std::optional<std::string> replace_literal(std::string_view text,
                                                     ResolvedType target) = 0;
  // Returns whether the NULLIF at `location` returns its date or time as `compared_type`.
  virtual bool converts_null_if_result(ast::Location location, TypeId value_type,
                                       TypeId compared_type) = 0;
  // Returns the name by which the text knows `column` of the FROM item `table`, or nothing if the
  // column was added after the text was stored.
  virtual std::optional<std::string> find_column_name(const TableDefinition& table,
                                                      const ColumnDefinition& column) = 0;
};

}  // namespace holdfast::sql
