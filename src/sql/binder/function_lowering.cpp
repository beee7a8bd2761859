#include "sql/binder/function_lowering.h"

#include "sql/binder/call_builder.h"
#include "sql/binder/expression_builder.h"
#include "sql/catalog/routines.h"
#include "sql/functions/json_records.h"
#include "sql/functions/routine_calls.h"
#include "sql/resolved/row_types.h"

namespace holdfast::sql {
namespace {

// Unlike build_call(), this never evaluates `function`.
ExpressionPtr make_call(const Function& function, TypeId type, ExpressionList arguments) {
  Expression call{.kind = ExpressionKind::kCall,
                  .type_id = type,
                  .arguments = std::move(arguments),
                  .function = &function};
  for (const ExpressionPtr& argument : call.arguments)
    call.argument_types.push_back(argument->type_id);
  return make_expression(std::move(call));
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
  const Function& function =
      node != nullptr ? get_routine_caller(get_called_routine(*node, catalog)->volatility)
                      : get_callee(call);
  if (node != nullptr) {
    inputs.insert(inputs.begin(), make_constant(Value::from_integer(to_integer(node->routine_id)),
                                                TypeId::kRegproc));
    if (function.volatility == Volatility::kVolatile) {
      ++state.volatile_call_count;
      state.statement.changes_settings = true;
    }
  } else if (takes_result_fields(function)) {
    append_result_fields(call.type, catalog, inputs);
  } else {
    return build_call(state, function, call.type.id, std::move(inputs));
  }
  if (!is_set_returning_call(call)) return make_call(function, call.type.id, std::move(inputs));
  return make_call(get_element_generator(), call.type.id,
                   {make_call(function, TypeId::kAnyArray, std::move(inputs))});
}

ExpressionPtr make_single_row_generator(const ExpressionPtr& value) {
  return make_call(get_element_generator(), value->type_id,
                   {make_expression(ExpressionKind::kArray, TypeId::kRecordArray, {value})});
}

}  // namespace holdfast::sql
