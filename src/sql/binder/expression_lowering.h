#pragma once

#include <span>
#include <vector>

#include "sql/binder/scope.h"

namespace holdfast::sql {

// An aggregate, window or set-returning call is added to scope.query, and replaced by its result
// slot. Returns null for a null `expression`.
ExpressionPtr lower_expression(Scope& scope, const ResolvedPtr& expression);
ExpressionList lower_expressions(Scope& scope, const ResolvedList& expressions);
// Lowers an expression that reads `operands` as resolved::Operand.
ExpressionPtr lower_with_operands(Scope& scope, const ResolvedPtr& expression,
                                  std::span<const ExpressionPtr> operands);
// Appends the conjuncts of WHERE, HAVING or ON. `condition` may be null.
void lower_conjuncts(Scope& scope, const ResolvedPtr& condition, ExpressionList& conjuncts);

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
