#pragma once

#include <string>
#include <string_view>

#include "sql/binder/scope.h"

namespace holdfast::sql {

// Binds in scope.clause. An aggregate, window or set-returning call is added to scope.query, and
// replaced by its result slot. The result may be an untyped literal or parameter.
ExpressionPtr bind_expression(Scope& scope, const ast::Expression& expression);
ExpressionList bind_expressions(Scope& scope, const ast::ExpressionList& expressions);
ExpressionPtr bind_in_clause(Scope& scope, const ast::Expression& expression, Clause clause);
// Binds the argument of `construct`, which must be a boolean.
ExpressionPtr bind_boolean(Scope& scope, const ast::Expression& expression,
                           std::string_view construct);
// Binds the int8 argument of LIMIT, OFFSET or ROWS, which must not read the query's own columns.
ExpressionPtr bind_row_count(Scope& scope, const ast::Expression& expression,
                             std::string_view construct);
// Appends the conjuncts of WHERE, HAVING or ON. `condition` may be null.
void bind_conjuncts(Scope& scope, const ast::ExpressionPtr& condition, Clause clause,
                    ExpressionList& conjuncts);

// Returns the name of the result column for a select item without an alias.
std::string derive_column_name(const ast::Expression& expression,
                               const SubqueryNames& subquery_names = {});
// Returns the location of the first token of `expression`.
ast::Location get_start_location(const ast::Expression& expression);

// Evaluates operands once although a construct uses them several times.
class OperandSharing {
 public:
  explicit OperandSharing(BinderState& state) : state_(state) {}

  // Returns an expression that may be repeated in the argument of wrap_result().
  ExpressionPtr share_operand(const ExpressionPtr& operand);
  [[nodiscard]] ExpressionPtr wrap_result(ExpressionPtr result) const;

 private:
  BinderState& state_;
  std::vector<SlotAssignment> assignments_;
};

}  // namespace holdfast::sql
