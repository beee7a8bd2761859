#include "sql/system_catalog/builtin_triggers.h"

#include "sql/catalog/event_triggers.h"
#include "sql/catalog/standard_functions.h"
#include "sql/catalog/virtual_tables.h"
#include "sql/functions/function_builder.h"
#include "sql/functions/large_values.h"
#include "sql/functions/value_conversion.h"
#include "sql/resolved/row_types.h"
#include "sql/routine_runner.h"
#include "sql/system_catalog/virtual_scan.h"
#include "sql/types/storage_encoding.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

const TriggerCall& get_row_trigger_call(const CallContext& context) {
  const TriggerCall* call = context.execution->trigger;
  if (call != nullptr && call->trigger.timing == TriggerTiming::kBefore && !call->new_row.is_null())
    return *call;
  throw_sql_error(intern_sqlstate("39P01"),
                  "the function must be fired BEFORE INSERT or UPDATE, for each row");
}

Value suppress_redundant_update(Arguments /*arguments*/, const CallContext& context) {
  const TriggerCall& call = get_row_trigger_call(context);
  std::string old_bytes;
  std::string new_bytes;
  append_stored_value(old_bytes, call.old_row);
  append_stored_value(new_bytes, call.new_row);
  return old_bytes == new_bytes ? Value() : call.new_row;
}

Value call_overload(const ResolvedCall& call, const std::array<Value, 2>& arguments,
                    const CallContext& context) {
  return call_scalar_function(*call.function, arguments,
                              {call.argument_types, call.result_type, context.execution});
}

// The trigger's arguments are the tsvector column, the configuration, and the text columns.
Value update_search_vector(Arguments /*arguments*/, const CallContext& context) {
  const TriggerCall& call = get_row_trigger_call(context);
  const std::span<const std::string> names = call.trigger.arguments;
  if (names.size() < 3)
    throw_sql_error(
        sqlstate::kInvalidParameterValue,
        "tsvector_update_trigger needs a tsvector column, a configuration and a text column");
  const std::vector<RecordField> fields = list_row_fields(call.table);
  std::vector<Value> values(call.new_row.get_elements().begin(), call.new_row.get_elements().end());
  const auto get_field = [&](const std::string& name, bool (*is_valid_type)(TypeId)) -> Value& {
    const ColumnDefinition& column = call.table.get_column(name);
    if (is_valid_type(column.type_id)) return values[get_field_index(fields, column.number)];
    throw_formatted_error(sqlstate::kDatatypeMismatch,
                          "column \"{}\" has the wrong type for tsvector_update_trigger", name);
  };
  const auto is_assigned = [&](const std::string& name) {
    return std::ranges::count(call.assigned_columns, call.table.get_column(name).number) > 0;
  };
  if (call.event == TriggerEvent::kUpdate && std::ranges::none_of(names.subspan(2), is_assigned))
    return call.new_row;
  const FunctionRegistry& registry = get_function_registry();
  const ResolvedCall parse = registry.resolve_function("to_tsvector", std::array{kUnknown, kText});
  const ResolvedCall concatenate = registry.resolve_operator("||", kTsVector, kTsVector);
  const Value configuration =
      convert_value(Value::from_string(names[1]), kUnknown, parse.argument_types[0],
                    kNoTypeModifier, *context.execution);
  Value& vector = get_field(names[0], [](TypeId type) { return type == kTsVector; });
  vector = call_overload(parse, {configuration, Value::from_string("")}, context);
  for (const std::string& name : names.subspan(2)) {
    const Value& text =
        get_field(name, [](TypeId type) { return type == kText || type == kVarchar; });
    if (!text.is_null())
      vector = call_overload(
          concatenate, {vector, call_overload(parse, {configuration, text}, context)}, context);
  }
  return make_record_value(fields, std::move(values));
}

std::unique_ptr<RowGenerator> list_ddl_commands(Arguments /*arguments*/,
                                                const CallContext& context) {
  const EventTriggerCall* call = context.execution->event_trigger;
  if (call == nullptr)
    throw_sql_error(
        intern_sqlstate("39P03"),
        "pg_event_trigger_ddl_commands() can only be called in an event trigger function");
  return make_row_generator([call = *call](std::span<Value> row) mutable {
    const std::optional<ChangedObject> object = std::exchange(call.object, std::nullopt);
    if (!object) return false;
    std::ranges::fill(row, Value());
    if (object->id != kNoObject) {
      row[0] = Value::from_integer(
          to_integer(find_virtual_table(kCatalogSchema, object->catalog_name)->id));
      row[1] = Value::from_integer(to_integer(object->id));
      row[2] = Value::from_integer(0);
    }
    std::ranges::transform(std::array<std::string_view, 4>{call.command_tag, object->type,
                                                           object->schema, object->identity},
                           row.begin() + 3, make_nullable_text);
    row.back() = Value::from_bool(false);
    return true;
  });
}

}  // namespace

FunctionTable make_builtin_triggers() {
  constexpr Volatility kStable = Volatility::kStable;
  FunctionBuilder builder;
  builder.add_function("suppress_redundant_updates_trigger", {}, kTrigger,
                       suppress_redundant_update, kStable);
  builder.add_function("tsvector_update_trigger", {}, kTrigger, update_search_vector, kStable);
  builder.add_function(
      "current_query", {}, kText,
      [](const CallContext& context) { return context.execution->session.get_query_text(); },
      kStable);
  Function& commands =
      builder.add_generator("pg_event_trigger_ddl_commands", {}, kRecord, list_ddl_commands);
  commands.volatility = kStable;
  commands.output_columns = {{"classid", kOid},          {"objid", kOid},
                             {"objsubid", kInt4},        {"command_tag", kText},
                             {"object_type", kText},     {"schema_name", kText},
                             {"object_identity", kText}, {"in_extension", kBool}};
  return builder.take_table();
}

}  // namespace holdfast::sql
