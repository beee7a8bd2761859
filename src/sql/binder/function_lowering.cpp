#include "sql/binder/function_lowering.h"

#include "sql/binder/call_builder.h"
#include "sql/binder/domain_lowering.h"
#include "sql/binder/expression_builder.h"
#include "sql/catalog/routines.h"
#include "sql/functions/json_records.h"
#include "sql/functions/routine_calls.h"
#include "sql/resolved/row_types.h"
#include "sql/resolver/collation_derivation.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

// Returns the type with which RoutineRunner::call_routine() gets a value of `base_type`.
TypeId get_passed_type(TypeId parameter_type, TypeId base_type, ObjectId domain_id) {
  const TypeId type = get_declared_type(base_type, domain_id);
  return domain_id != kNoObject && is_polymorphic_array(parameter_type) ? get_array_type(type)
                                                                        : type;
}

// Returns the domain of the state of `aggregate`, or of its elements.
ObjectId find_state_domain(const RoutineDefinition& aggregate,
                           std::span<const ObjectId> domain_ids) {
  return (is_polymorphic_array(aggregate.state_type)
              ? instantiate_element_domain
              : instantiate_domain)(aggregate.state_type, aggregate, domain_ids);
}

// Unlike build_call(), this never evaluates `function`. `domain_ids` are those of the last
// arguments, which have `parameter_types`.
ExpressionPtr make_call(const Function& function, TypeId type, ExpressionList arguments,
                        std::span<const ObjectId> domain_ids = {},
                        std::span<const TypeId> parameter_types = {}) {
  Expression call{.kind = ExpressionKind::kCall,
                  .type_id = type,
                  .arguments = std::move(arguments),
                  .function = &function};
  for (const ExpressionPtr& argument : call.arguments)
    call.argument_types.push_back(argument->type_id);
  if (domain_ids.size() <= call.argument_types.size() &&
      domain_ids.size() == parameter_types.size()) {
    const std::span<TypeId> types = std::span(call.argument_types).last(domain_ids.size());
    for (std::size_t index = 0; index < types.size(); ++index)
      types[index] = get_passed_type(parameter_types[index], types[index], domain_ids[index]);
  }
  return make_expression(std::move(call));
}

ExpressionPtr make_routine_id(ObjectId id, Collation collation = Collation::kDefault) {
  return make_constant(encode_callee(id, collation),
                       collation == Collation::kDefault ? TypeId::kRegproc : TypeId::kInt8);
}

void record_routine_call(BinderState& state, const Function& caller) {
  if (caller.volatility != Volatility::kVolatile) return;
  ++state.volatile_call_count;
  state.statement.changes_settings = true;
}

ExpressionPtr build_text_conversion(BinderState& state, const ExpressionPtr& value, TypeId type) {
  // Unlike a cast to text, concat uses the output function of every type.
  const Slot slot = state.statement.allocate_slot();
  const ExpressionPtr input = make_slot_like(slot, *value);
  return make_let(
      slot, value,
      make_expression(ExpressionKind::kCase, type,
                      {make_is_null(input), make_constant({}, type),
                       build_cast(state, build_function_call(state, "concat", {input}), {type})}));
}

// See takes_result_fields().
void append_result_fields(const ValueType& type, CatalogReader& catalog,
                          ExpressionList& arguments) {
  if (type.row_type == nullptr)
    throw_sql_error(sqlstate::kFeatureNotSupported,
                    "could not determine the row type of a function's result");
  const std::vector<RecordField> fields = list_row_fields(*type.row_type, catalog);
  std::vector<Value> modifiers;
  std::vector<Value> domain_ids;
  for (const RecordField& field : fields) {
    modifiers.push_back(Value::from_integer(field.type_modifier));
    domain_ids.push_back(Value::from_integer(to_integer(field.domain_id)));
  }
  arguments.push_back(
      make_constant(make_record_value(fields, std::vector<Value>(fields.size())), TypeId::kRecord));
  arguments.push_back(make_constant(Value::from_array(std::move(modifiers)), TypeId::kInt4Array));
  arguments.push_back(make_constant(Value::from_array(std::move(domain_ids)), TypeId::kInt8Array));
}

}  // namespace

ResolvedList list_call_inputs(const ResolvedExpression& call, CatalogReader& catalog) {
  const auto* node = call.find_node<resolved::RoutineCall>();
  return node == nullptr
             ? call.arguments
             : list_routine_inputs(*get_called_routine(*node, catalog), *node, call.arguments);
}

ExpressionPtr build_resolved_call(BinderState& state, const ResolvedExpression& call,
                                  ExpressionList inputs) {
  CatalogReader& catalog = state.context.catalog;
  const auto* node = call.find_node<resolved::RoutineCall>();
  RoutinePtr routine = node != nullptr ? get_called_routine(*node, catalog) : nullptr;
  if (routine && node->syntax != resolved::CallSyntax::kFunction) {
    if (routine->function_id == kNoObject)
      return build_text_conversion(state, inputs[0], call.type.id);
    routine = get_called_routine({routine->function_id}, catalog);
    if (routine->language == RoutineLanguage::kInternal)
      return build_call(state, get_function(FunctionId{to_integer(routine->id)}), call.type.id,
                        std::move(inputs));
  }
  const Function& function = routine ? get_routine_caller(routine->volatility) : get_callee(call);
  if (routine) {
    const DerivedCollation input = derive_collation(call.arguments).value_or(DerivedCollation());
    inputs.insert(inputs.begin(),
                  make_routine_id(routine->id, input.is_indeterminate() ? Collation::kDefault
                                                                        : input.collation));
    record_routine_call(state, function);
  } else if (call.find_node<resolved::Call>()->syntax == resolved::CallSyntax::kVariadic) {
    inputs.insert(inputs.begin(), make_routine_id(ObjectId{to_integer(function.id)}));
    return make_call(get_variadic_caller(function.volatility), call.type.id, std::move(inputs));
  } else if (takes_result_fields(function)) {
    if (call.arguments.size() == 2 && call.arguments[0]->type.domain_id != kNoObject)
      throw_unsupported("populating a domain from JSON");
    append_result_fields(call.type, catalog, inputs);
  } else {
    return build_call(state, function, call.type.id, std::move(inputs));
  }
  const auto domain_ids = routine ? std::span(node->input_domain_ids) : std::span<const ObjectId>();
  const auto types = routine ? routine->list_input_types() : std::vector<TypeId>();
  if (!is_set_returning_call(call))
    return make_call(function, call.type.id, std::move(inputs), domain_ids, types);
  return make_call(get_element_generator(), call.type.id,
                   {make_call(function, TypeId::kAnyArray, std::move(inputs), domain_ids, types)});
}

ExpressionPtr build_accumulation(BinderState& state, const RoutineDefinition& aggregate,
                                 ExpressionList inputs, std::span<const ObjectId> domain_ids) {
  if (!aggregate.is_executable_by_public)
    state.statement.required_privileges[aggregate.id] |= kExecutePrivilege;
  const RoutinePtr transition = get_called_routine({aggregate.function_id}, state.context.catalog);
  std::vector<TypeId> input_types;
  std::ranges::transform(inputs, std::back_inserter(input_types), &Expression::type_id);
  const ExpressionPtr initial_text = make_constant(
      aggregate.initial_state ? Value::from_string(*aggregate.initial_state) : Value(),
      TypeId::kText);
  const ObjectId state_domain_id = find_state_domain(aggregate, domain_ids);
  const TypeId state_type = instantiate_type(aggregate.state_type, aggregate, input_types);
  ExpressionPtr initial_state = build_cast(
      state, initial_text,
      {state_type,
       find_domain_modifier(state_domain_id, state.context.catalog).value_or(kNoTypeModifier)});
  if (aggregate.initial_state && !is_polymorphic_array(aggregate.state_type))
    initial_state = bind_domain_checks(state, state_domain_id, std::move(initial_state));
  Value declared_types;
  if (domain_ids.size() == inputs.size() && transition->language != RoutineLanguage::kInternal) {
    std::vector<Value> types = {Value::from_integer(
        to_integer(get_passed_type(aggregate.state_type, state_type, state_domain_id)))};
    const std::vector<TypeId> parameter_types = aggregate.list_input_types();
    for (std::size_t index = 0; index < inputs.size(); ++index)
      types.push_back(Value::from_integer(to_integer(
          get_passed_type(parameter_types[index], input_types[index], domain_ids[index]))));
    declared_types = Value::from_array(std::move(types));
  }
  inputs.insert(inputs.begin(),
                {make_routine_id(transition->id), make_boolean(transition->is_strict),
                 make_constant(std::move(declared_types), TypeId::kInt8Array), initial_state});
  const Function& caller = get_aggregate_caller(transition->volatility);
  record_routine_call(state, caller);
  return make_call(caller, TypeId::kRecord, std::move(inputs));
}

ExpressionPtr build_final_value(BinderState& state, const RoutineDefinition& aggregate,
                                const Expression& accumulation, const ExpressionPtr& accumulated,
                                TypeId result_type, std::span<const ObjectId> domain_ids) {
  const ExpressionPtr& initial_state = accumulation.arguments[kAggregateStateIndex];
  ExpressionPtr last_state =
      make_expression(ExpressionKind::kCase, initial_state->type_id,
                      {make_is_null(accumulated), initial_state,
                       build_field_selection(accumulated, 0, initial_state->type_id)});
  if (aggregate.final_function_id == kNoObject) return last_state;
  const RoutinePtr function =
      get_called_routine({aggregate.final_function_id}, state.context.catalog);
  if (function->language == RoutineLanguage::kInternal)
    return build_call(state, get_function(FunctionId{to_integer(function->id)}), result_type,
                      {last_state});
  const resolved::RoutineCall call{.routine_id = function->id,
                                   .input_domain_ids = {find_state_domain(aggregate, domain_ids)}};
  return build_resolved_call(state, {call, {result_type}}, {last_state});
}

ExpressionPtr make_single_row_generator(const ExpressionPtr& value) {
  return make_call(get_element_generator(), value->type_id,
                   {make_expression(ExpressionKind::kArray, TypeId::kRecordArray, {value})});
}

}  // namespace holdfast::sql
