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

}  // namespace holdfast::sql
