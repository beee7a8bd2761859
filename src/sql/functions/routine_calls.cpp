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

std::unique_ptr<RowGenerator> generate_transition_rows(Arguments arguments,
                                                       const CallContext& context) {
  const TriggerCall* call = context.execution->trigger;
  if (call == nullptr || call->transition_tables == nullptr)
    throw_unsupported("a transition table outside its trigger");
  const std::vector<Value>& rows = arguments[0].get_bool() ? call->transition_tables->new_rows
                                                           : call->transition_tables->old_rows;
  return make_row_generator([&rows, index = std::size_t{0}](std::span<Value> row) mutable {
    if (index == rows.size()) return false;
    row[0] = rows[index++];
    return true;
  });
}

Value check_row(Arguments arguments, const CallContext& /*context*/) {
  if (arguments[0].is_true()) return arguments[0];
  throw_sql_error(intern_sqlstate(arguments[1].get_string()),
                  std::string(arguments[2].get_string()));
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

const Function& get_transition_generator() {
  static const Function kFunction = make_internal_function(
      "rows of a transition table", {.name = "transition_table",
                                     .parameter_types = {TypeId::kBool},
                                     .result_type = TypeId::kAny,
                                     .volatility = Volatility::kStable,
                                     .create_generator = generate_transition_rows});
  return kFunction;
}

const Function& get_row_check_function() {
  static const Function kFunction = make_internal_function(
      "check of a written row", {.name = "check_row",
                                 .parameter_types = {TypeId::kBool, TypeId::kText, TypeId::kText},
                                 .result_type = TypeId::kBool,
                                 .evaluate = check_row,
                                 .is_strict = false});
  return kFunction;
}

FunctionTable make_routine_call_functions() {
  using enum Volatility;
  return {.internal_functions = {&get_routine_caller(kImmutable), &get_routine_caller(kStable),
                                 &get_routine_caller(kVolatile), &get_element_generator(),
                                 &get_transition_generator(), &get_row_check_function()}};
}

}  // namespace holdfast::sql
