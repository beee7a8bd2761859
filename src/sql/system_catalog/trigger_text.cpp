#include "sql/system_catalog/trigger_text.h"

#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include "sql/catalog/routines.h"
#include "sql/parser/sql_text.h"
#include "sql/routine_runner.h"
#include "sql/system_catalog/definition_text.h"

namespace holdfast::sql {
namespace {

std::string format_trigger(const TableDefinition& table, const TriggerDefinition& trigger,
                           const DeparseContext& context) {
  using enum TriggerEvent;
  std::vector<std::string> events;
  for (const TriggerEvent event : {kInsert, kDelete, kUpdate, kTruncate}) {
    if (!trigger.has_event(event)) continue;
    events.emplace_back(get_event_name(event));
    if (event == kUpdate && !trigger.columns.empty())
      events.back() += " OF " + format_column_names(table, trigger.columns);
  }
  const bool is_constraint = trigger.constraint_id != kNoObject;
  std::string text = fmt::format(
      "CREATE {}TRIGGER {} {} {} ON {} ", is_constraint ? "CONSTRAINT " : "",
      format_identifier(trigger.name), get_timing_name(trigger.timing),
      absl::StrJoin(events, " OR "),
      context.is_pretty ? format_relation_name(make_relation_entry(table), context.catalog)
                        : format_qualified_name(table.schema, table.name));
  if (is_constraint)
    text += fmt::format("{}DEFERRABLE INITIALLY {} ", trigger.is_deferrable ? "" : "NOT ",
                        trigger.is_initially_deferred ? "DEFERRED" : "IMMEDIATE");
  if (trigger.has_transition_table()) text += "REFERENCING ";
  if (!trigger.old_table_name.empty())
    text += "OLD TABLE AS " + format_identifier(trigger.old_table_name) + " ";
  if (!trigger.new_table_name.empty())
    text += "NEW TABLE AS " + format_identifier(trigger.new_table_name) + " ";
  text += trigger.is_row_level ? "FOR EACH ROW " : "FOR EACH STATEMENT ";
  if (!trigger.condition.is_empty())
    text += "WHEN (" + format_trigger_condition(table, trigger, context) + ") ";
  return text + format_trigger_action(trigger, context.catalog);
}

Value get_trigger_definition(Arguments arguments, const CallContext& context) {
  CatalogReader catalog(*context.execution);
  const auto id = static_cast<ObjectId>(arguments[0].get_integer());
  const TablePtr table = catalog.find_constraint_table(id);
  if (table == nullptr) return {};
  const auto trigger = std::ranges::find(table->triggers, id, &TriggerDefinition::id);
  if (trigger == table->triggers.end()) return {};
  return Value::from_string(format_trigger(
      *table, *trigger,
      {catalog, *context.execution, arguments.size() > 1 && arguments[1].get_bool()}));
}

Value get_trigger_depth(Arguments /*arguments*/, const CallContext& context) {
  std::int64_t depth = 0;
  for (const ExecutionContext* level = context.execution; level != nullptr; level = level->caller) {
    if (level->trigger != nullptr) depth += level->trigger->is_in_action ? 2 : 1;
  }
  return Value::from_integer(depth);
}

}  // namespace

std::string format_trigger_condition(const TableDefinition& table, const TriggerDefinition& trigger,
                                     DeparseContext context) {
  context.has_trigger_rows = true;
  return format_resolved_expression(trigger.condition, make_trigger_rows(table), context);
}

std::string format_trigger_action(const TriggerDefinition& trigger, CatalogReader& catalog) {
  std::vector<std::string> arguments;
  std::ranges::transform(trigger.arguments, std::back_inserter(arguments), format_string_literal);
  return fmt::format(
      "EXECUTE FUNCTION {}({})",
      format_routine_name(*get_called_routine({trigger.routine_id}, catalog), catalog),
      absl::StrJoin(arguments, ", "));
}

FunctionTable make_trigger_functions() {
  using enum TypeId;
  return {
      .functions = {
          {"pg_get_triggerdef", {kOid}, kText, get_trigger_definition, Volatility::kStable},
          {"pg_get_triggerdef", {kOid, kBool}, kText, get_trigger_definition, Volatility::kStable},
          {"pg_trigger_depth", {}, kInt4, get_trigger_depth, Volatility::kStable},
      }};
}

}  // namespace holdfast::sql
