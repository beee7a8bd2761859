#include "sql/functions/routine_calls.h"

#include "sql/catalog/standard_functions.h"
#include "sql/functions/function_builder.h"
#include "sql/functions/large_values.h"
#include "sql/routine_runner.h"
#include "sql/types/type_info.h"
#include "sql/types/value_archive.h"

namespace holdfast::sql {
namespace {

constexpr std::int64_t kRoutineIdLimit = std::int64_t{1} << 56;

Value call_routine(Arguments arguments, const CallContext& context) {
  ExecutionContext& execution = *context.execution;
  const std::int64_t callee = arguments[0].get_integer();
  return execution.get_routines().call_routine(
      static_cast<TreeId>(callee % kRoutineIdLimit), arguments.subspan(1),
      context.argument_types.subspan(1), static_cast<Collation>(callee / kRoutineIdLimit),
      execution);
}

class RoutineAccumulator final : public Accumulator {
 public:
  void add_row(Arguments arguments, const CallContext& context) override {
    std::vector<Value> inputs(arguments.begin() + kAggregateStateIndex, arguments.end());
    const bool is_strict = arguments[1].get_bool();
    if (is_strict &&
        std::ranges::any_of(arguments.subspan(kAggregateStateIndex + 1), &Value::is_null))
      return;
    if (std::exchange(has_row_, true)) {
      inputs[0] = std::move(state_);
    } else if (is_strict && inputs[0].is_null()) {
      state_ = inputs[1];
      return;
    }
    std::vector<TypeId> declared_types;
    if (!arguments[2].is_null()) {
      for (const Value& type : arguments[2].get_elements())
        declared_types.push_back(static_cast<TypeId>(type.get_integer()));
    }
    state_ = call_any_routine(
        static_cast<TreeId>(arguments[0].get_integer()), inputs,
        {declared_types.empty() ? context.argument_types.subspan(kAggregateStateIndex)
                                : declared_types,
         context.argument_types[kAggregateStateIndex], context.execution});
  }

  [[nodiscard]] Value get_result(const CallContext& context) const override {
    return has_row_ ? Value::from_record({state_}, {context.argument_types[kAggregateStateIndex]})
                    : Value();
  }
  [[nodiscard]] std::size_t get_heap_size() const override { return state_.get_heap_size(); }
  void serialize_state(ValueArchive& archive) override {
    archive.serialize_fields(state_, has_row_);
  }

 private:
  Value state_;
  bool has_row_ = false;
};

std::unique_ptr<Accumulator> create_routine_accumulator() {
  return std::make_unique<RoutineAccumulator>();
}

Function make_aggregate_caller(std::string_view unique_name, Volatility volatility) {
  return make_internal_function(unique_name, {.name = "aggregate",
                                              .parameter_types = {TypeId::kAny},
                                              .result_type = TypeId::kRecord,
                                              .volatility = volatility,
                                              .is_strict = false,
                                              .is_variadic = true,
                                              .create_accumulator = create_routine_accumulator});
}

Value call_variadic_function(Arguments arguments, const CallContext& context) {
  const auto id = static_cast<TreeId>(arguments[0].get_integer());
  std::vector<Value> values(arguments.begin() + 1, arguments.end() - 1);
  std::vector<TypeId> types(context.argument_types.begin() + 1, context.argument_types.end() - 1);
  if (!arguments.back().is_null()) {
    std::ranges::copy(arguments.back().get_elements(), std::back_inserter(values));
  } else if (get_function_registry().find_function(FunctionId{to_integer(id)})->name != "format") {
    return {};
  }
  types.resize(values.size(), get_element_type(context.argument_types.back()));
  return call_any_routine(id, values, {types, context.result_type, context.execution});
}

Function make_caller(std::string_view unique_name, Volatility volatility,
                     ScalarFunction evaluate = call_routine) {
  return make_internal_function(unique_name, {.name = "call",
                                              .parameter_types = {TypeId::kAny},
                                              .result_type = TypeId::kAny,
                                              .evaluate = evaluate,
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

Value encode_callee(TreeId routine_id, Collation collation) {
  return Value::from_integer(static_cast<std::int64_t>(routine_id) +
                             to_integer(collation) * kRoutineIdLimit);
}

const Function& get_routine_caller(Volatility volatility) {
  static const std::array kCallers = {
      make_caller("call of an immutable routine", Volatility::kImmutable),
      make_caller("call of a stable routine", Volatility::kStable),
      make_caller("call of a volatile routine", Volatility::kVolatile)};
  return kCallers.at(to_integer(volatility));
}

const Function& get_aggregate_caller(Volatility volatility) {
  static const std::array kCallers = {
      make_aggregate_caller("aggregate of a stable routine", Volatility::kStable),
      make_aggregate_caller("aggregate of a volatile routine", Volatility::kVolatile)};
  return kCallers[volatility == Volatility::kVolatile ? 1 : 0];
}

const Function& get_variadic_caller(Volatility volatility) {
  static const std::array kCallers = {make_caller("variadic call of an immutable function",
                                                  Volatility::kImmutable, call_variadic_function),
                                      make_caller("variadic call of a stable function",
                                                  Volatility::kStable, call_variadic_function)};
  return kCallers.at(to_integer(volatility));
}

Value call_any_routine(TreeId routine_id, Arguments arguments, const CallContext& context) {
  const Function* builtin =
      get_function_registry().find_function(FunctionId{to_integer(routine_id)});
  if (builtin == nullptr)
    return context.execution->get_routines().call_routine(
        routine_id, arguments, context.argument_types, Collation::kDefault, *context.execution);
  if (builtin->is_strict && std::ranges::any_of(arguments, &Value::is_null)) return {};
  return call_scalar_function(*builtin, arguments, context);
}

bool is_routine_caller(const Function& function) {
  return function.evaluate == call_routine ||
         function.create_accumulator == create_routine_accumulator;
}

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
                                 &get_routine_caller(kVolatile), &get_aggregate_caller(kStable),
                                 &get_aggregate_caller(kVolatile), &get_variadic_caller(kImmutable),
                                 &get_variadic_caller(kStable), &get_element_generator(),
                                 &get_transition_generator(), &get_row_check_function()}};
}

}  // namespace holdfast::sql
