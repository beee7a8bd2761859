#include "sql/functions/routine_calls.h"

#include "sql/functions/function_builder.h"
#include "sql/routine_runner.h"

namespace holdfast::sql {
namespace {

Value call_routine(Arguments arguments, const CallContext& context) {
  ExecutionContext& execution = *context.execution;
  return execution.get_routines().call_routine(static_cast<TreeId>(arguments[0].get_integer()),
                                               arguments.subspan(1),
                                               context.argument_types.subspan(1), execution);
}

Function make_caller(std::string_view unique_name, Volatility volatility) {
  return make_internal_function(unique_name, {.name = "call",
                                              .parameter_types = {TypeId::kAny},
                                              .result_type = TypeId::kAny,
                                              .evaluate = call_routine,
                                              .volatility = volatility,
                                              .is_strict = false,
                                              .is_variadic = true});
}

std::unique_ptr<RowGenerator> generate_elements(Arguments arguments,
                                                const CallContext& /*context*/) {
  return make_row_generator(
      [array = arguments[0], index = std::size_t{0}](std::span<Value> row) mutable {
        if (index == array.get_elements().size()) return false;
        row[0] = array.get_elements()[index++];
        return true;
      });
}

}  // namespace

const Function& get_routine_caller(Volatility volatility) {
  static const std::array kCallers = {
      make_caller("call of an immutable routine", Volatility::kImmutable),
      make_caller("call of a stable routine", Volatility::kStable),
      make_caller("call of a volatile routine", Volatility::kVolatile)};
  return kCallers.at(to_integer(volatility));
}

bool is_routine_caller(const Function& function) { return function.evaluate == call_routine; }

const Function& get_element_generator() {
  static const Function kFunction =
      make_internal_function("elements of a result", {.name = "results",
                                                      .parameter_types = {TypeId::kAny},
                                                      .result_type = TypeId::kAny,
                                                      .create_generator = generate_elements});
  return kFunction;
}

FunctionTable make_routine_call_functions() {
  using enum Volatility;
  return {.internal_functions = {&get_routine_caller(kImmutable), &get_routine_caller(kStable),
                                 &get_routine_caller(kVolatile), &get_element_generator()}};
}

}  // namespace holdfast::sql
