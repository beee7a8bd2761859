#include "sql/planner/prefilters.h"

#include <algorithm>

#include "common/fiber.h"
#include "sql/binder/expression_builder.h"
#include "sql/planner/call_effects.h"
#include "sql/planner/condition_order.h"

namespace holdfast::sql {
namespace {

bool is_connective(const Expression& expression) {
  return expression.kind == ExpressionKind::kAnd || expression.kind == ExpressionKind::kOr;
}

// Returns null if every row passes.
ExpressionPtr make_prefilter(const ExpressionPtr& condition,
                             absl::FunctionRef<bool(const Expression&)> is_usable) {
  check_stack_depth();
  if (is_connective(*condition)) {
    ExpressionList operands;
    for (const ExpressionPtr& argument : condition->arguments) {
      operands.push_back(make_prefilter(argument, is_usable));
    }
    const bool has_omission = std::erase(operands, nullptr) > 0;
    if (condition->kind == ExpressionKind::kAnd) return make_condition(operands);
    return has_omission ? nullptr : make_or(operands);
  }
  if (!is_usable(*condition) || may_pass_row_to_routine(*condition)) return nullptr;
  return can_fail_on_row(*condition) ? make_error_guard(condition) : condition;
}

}  // namespace

const Function kErrorGuardFunction =
    make_internal_function("true_on_error", {"true_on_error", {TypeId::kBool}, TypeId::kBool});

ExpressionPtr make_error_guard(ExpressionPtr condition) {
  return make_expression({.kind = ExpressionKind::kCall,
                          .type_id = TypeId::kBool,
                          .arguments = {std::move(condition)},
                          .function = &kErrorGuardFunction,
                          .argument_types = {TypeId::kBool}});
}

void append_prefilter(const ExpressionPtr& condition, ExpressionList& conjuncts,
                      absl::FunctionRef<bool(const Expression&)> is_usable) {
  if (const ExpressionPtr prefilter = make_prefilter(condition, is_usable)) {
    append_conjuncts(prefilter, conjuncts);
  }
}

ExpressionPtr remove_error_guards(const ExpressionPtr& condition) {
  return rewrite_expression(condition, [](const ExpressionPtr& node) -> ExpressionPtr {
    if (is_error_guard(*node)) return node->arguments.front();
    return is_connective(*node) ? nullptr : node;
  });
}

}  // namespace holdfast::sql
