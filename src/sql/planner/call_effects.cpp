#include "sql/planner/call_effects.h"

#include <algorithm>

#include "common/fiber.h"
#include "sql/functions/routine_calls.h"

namespace holdfast::sql {

void add_call_effects(const Expression& expression, PlanEffects& effects) {
  check_stack_depth();
  if (const Function* function = expression.function) {
    const bool is_routine = is_routine_caller(*function);
    effects.calls_routine |= is_routine;
    (is_routine ? effects.calls_volatile_routine : effects.uses_shared_state) |=
        function->volatility == Volatility::kVolatile;
  }
  for (const ExpressionPtr& argument : expression.arguments) add_call_effects(*argument, effects);
}

bool may_pass_row_to_routine(const Expression& expression) {
  check_stack_depth();
  if (!expression.has_slot) return false;
  return (expression.function != nullptr && is_routine_caller(*expression.function)) ||
         std::ranges::any_of(expression.arguments, [](const ExpressionPtr& argument) {
           return may_pass_row_to_routine(*argument);
         });
}

}  // namespace holdfast::sql
