#include "sql/system_catalog/routine_text.h"

#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include "sql/catalog/user_types.h"
#include "sql/parser/name_text.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

enum class ParameterList : std::uint8_t { kWithDefaults, kWithoutDefaults, kTableColumns };

std::string_view get_mode_prefix(ParameterMode mode, RoutineKind kind) {
  switch (mode) {
    case ParameterMode::kIn:
      return kind == RoutineKind::kProcedure ? "IN " : "";
    case ParameterMode::kOut:
      return "OUT ";
    case ParameterMode::kInOut:
      return "INOUT ";
    case ParameterMode::kVariadic:
      return "VARIADIC ";
    case ParameterMode::kTable:
      break;
  }
  return "";
}

std::string format_parameters(const RoutineDefinition& routine, ParameterList list,
                              const DeparseContext& context) {
  std::vector<std::string> items;
  for (const RoutineParameter& parameter : routine.parameters) {
    if ((parameter.mode == ParameterMode::kTable) != (list == ParameterList::kTableColumns))
      continue;
    std::string& item = items.emplace_back(get_mode_prefix(parameter.mode, routine.kind));
    if (!parameter.name.empty()) item += format_identifier(parameter.name) + " ";
    item +=
        replace_type_references(format_type_name(parameter.get_declared_type()), context.catalog);
    if (list == ParameterList::kWithDefaults && !parameter.default_expression.is_empty()) {
      item += " DEFAULT " + format_resolved_expression(parameter.default_expression, {}, context);
    }
  }
  return absl::StrJoin(items, ", ");
}

std::string format_attributes(const RoutineDefinition& routine) {
  std::string text;
  if (routine.volatility == Volatility::kImmutable) text += " IMMUTABLE";
  if (routine.volatility == Volatility::kStable) text += " STABLE";
  if (routine.parallel_safety == ParallelSafety::kSafe) text += " PARALLEL SAFE";
  if (routine.parallel_safety == ParallelSafety::kRestricted) text += " PARALLEL RESTRICTED";
  if (routine.is_strict) text += " STRICT";
  if (routine.is_security_definer) text += " SECURITY DEFINER";
  if (routine.is_leakproof) text += " LEAKPROOF";
  if (!routine.cost.empty()) text += " COST " + routine.cost;
  if (!routine.row_estimate.empty()) text += " ROWS " + routine.row_estimate;
  if (!text.empty()) text += '\n';
  for (const auto& [name, value] : routine.settings) {
    std::vector<std::string> items = {value};
    if (name == "search_path") items = parse_identifier_list(value, ',').value_or(items);
    for (std::string& item : items) item = format_string_literal(item);
    text += fmt::format(" SET {} TO {}\n", format_identifier(name), absl::StrJoin(items, ", "));
  }
  return text;
}

}  // namespace

std::string format_routine_parameters(const RoutineDefinition& routine,
                                      const DeparseContext& context) {
  return format_parameters(routine, ParameterList::kWithDefaults, context);
}

std::string format_identity_parameters(const RoutineDefinition& routine,
                                       const DeparseContext& context) {
  return format_parameters(routine, ParameterList::kWithoutDefaults, context);
}

std::optional<std::string> format_routine_result(const RoutineDefinition& routine,
                                                 const DeparseContext& context) {
  if (routine.kind == RoutineKind::kProcedure) return std::nullopt;
  const std::string columns = format_parameters(routine, ParameterList::kTableColumns, context);
  if (!columns.empty()) return "TABLE(" + columns + ")";
  return (routine.returns_set ? "SETOF " : "") +
         replace_type_references(format_type_name(routine.get_declared_result_type()),
                                 context.catalog);
}

std::string format_routine_definition(const RoutineDefinition& routine,
                                      const DeparseContext& context) {
  if (routine.kind == RoutineKind::kAggregate) {
    throw_sql_error(sqlstate::kWrongObjectType,
                    fmt::format("\"{}\" is an aggregate function", routine.name));
  }
  const std::optional<std::string> result = format_routine_result(routine, context);
  std::string delimiter = result ? "$function" : "$procedure";
  while (routine.body.find(delimiter) != std::string::npos) delimiter += 'x';
  return fmt::format(
      "CREATE OR REPLACE {} {}({})\n{} LANGUAGE {}\n{}{}\n", result ? "FUNCTION" : "PROCEDURE",
      format_qualified_name(routine.schema, routine.name),
      format_routine_parameters(routine, context), result ? " RETURNS " + *result + "\n" : "",
      get_language_name(routine.language), format_attributes(routine),
      format_stored_body(routine, context)
          .value_or(fmt::format("AS {0}${1}{0}$", delimiter, routine.body)));
}

std::string_view get_language_name(RoutineLanguage language) {
  if (language == RoutineLanguage::kInternal) return "internal";
  return language == RoutineLanguage::kSql ? "sql" : "plpgsql";
}

}  // namespace holdfast::sql
