#include "sql/ddl/object_descriptions.h"

#include <fmt/format.h>

#include "sql/parser/sql_text.h"

namespace holdfast::sql {

std::string describe_relation(RelationKind kind, std::string_view name) {
  return fmt::format("{} {}", get_kind_name(kind), format_identifier(name));
}

std::string describe_constraint(const TableDefinition& table, std::string_view name) {
  return fmt::format("constraint {} on {}", name, describe_relation(table.kind, table.name));
}

std::string describe_column(const TableDefinition& table, std::string_view name) {
  return fmt::format("column {} of {}", name, describe_relation(table.kind, table.name));
}

std::string describe_dependent(const TableDefinition& table, const DependencyEntry& entry) {
  switch (entry.dependent_kind) {
    case DependentKind::kRoutine:
    case DependentKind::kView:
      break;
    case DependentKind::kTrigger:
      return fmt::format(
          "trigger {} on {}",
          std::ranges::find(table.triggers, entry.dependent_id, &TriggerDefinition::id)->name,
          describe_relation(table.kind, table.name));
    case DependentKind::kPolicy:
      return fmt::format(
          "policy {} on {}",
          std::ranges::find(table.policies, entry.dependent_id, &PolicyDefinition::id)->name,
          describe_relation(table.kind, table.name));
    case DependentKind::kPublicationMember:
      return "publication of " + describe_relation(table.kind, table.name);
    case DependentKind::kIndex:
      return describe_relation(RelationKind::kIndex, table.find_index(entry.dependent_id)->name);
    case DependentKind::kCheck:
      return describe_constraint(
          table, std::ranges::find(table.checks, entry.dependent_id, &CheckDefinition::id)->name);
    case DependentKind::kDefault:
      return "default value for " +
             describe_column(table, table.get_column(entry.dependent_column).name);
    case DependentKind::kColumn:
      return describe_column(table, table.get_column(entry.dependent_column).name);
  }
  return describe_relation(table.kind, table.name);
}

}  // namespace holdfast::sql
