#include "sql/resolver/variable_resolver.h"

#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include "sql/parser/error_location.h"
#include "sql/resolver/record_types.h"
#include "sql/resolver/variable_source.h"

namespace holdfast::sql {
namespace {

bool matches_entry(const ast::ColumnReference& reference, const FromEntry& entry) {
  const std::vector<std::string>& names = reference.names;
  if (names.size() == 1 && entry.name == names[0]) return true;
  const bool is_searched =
      names.size() == 1 ? entry.has_visible_columns : entry.name == names[names.size() - 2];
  return !reference.is_star && is_searched &&
         std::ranges::count(entry.columns, names.back(), &ColumnEntry::name) > 0;
}

bool has_column(const NameScope& scope, const ast::ColumnReference& reference) {
  for (const NameScope* owner = &scope; owner != nullptr; owner = owner->parent) {
    if (std::ranges::any_of(owner->relations, std::bind_front(matches_entry, std::cref(reference))))
      return true;
  }
  return false;
}

}  // namespace

ResolvedPtr try_resolve_variable(NameScope& scope, const ast::ColumnReference& reference,
                                 ast::Location location) {
  VariableSource* variables = scope.state.context.execution.variables;
  if (variables == nullptr || !variables->has_variable(reference.names)) return nullptr;
  const NameConflictRule rule =
      has_column(scope, reference)
          ? variables->resolve_conflict(scope.state.context.execution.session)
          : NameConflictRule::kUseVariable;
  if (rule != NameConflictRule::kUseVariable) {
    if (rule == NameConflictRule::kUseColumn) return nullptr;
    throw SqlException(
        {.sqlstate = sqlstate::kAmbiguousColumn,
         .message = fmt::format("column reference \"{}\" is ambiguous",
                                absl::StrJoin(reference.names, ".")),
         .detail = "It could refer to either a PL/pgSQL variable or a table column."});
  }
  auto [value, name_count] =
      variables->resolve_variable(reference.names, scope.state.parameter_types);
  for (const std::string& name : std::span(reference.names).subspan(name_count))
    value = select_record_field(scope.state, value, name, location);
  return value;
}

}  // namespace holdfast::sql
