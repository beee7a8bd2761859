#include "sql/resolver/function_table_resolver.h"

#include "common/scoped_assignment.h"
#include "sql/functions/json_records.h"
#include "sql/functions/routine_calls.h"
#include "sql/parser/error_location.h"
#include "sql/resolved/row_types.h"
#include "sql/resolver/call_resolver.h"
#include "sql/resolver/coercion.h"
#include "sql/resolver/collation_derivation.h"
#include "sql/resolver/expression_resolver.h"
#include "sql/resolver/record_types.h"
#include "sql/resolver/routine_resolver.h"
#include "sql/resolver/syntax_properties.h"
#include "sql/routine_runner.h"
#include "sql/types/user_type.h"

namespace holdfast::sql {
namespace {

// Only unnest gives several calls.
ResolvedList resolve_calls(NameScope& scope, const ast::Expression& expression) {
  const auto* node = std::get_if<ast::FunctionCall>(&expression.node);
  std::span<const Function> overloads;
  if (node != nullptr) {
    if (ResolvedPtr call = try_resolve_routine_call(scope, *node, expression.location);
        call && !is_declared_aggregate(*call, scope.state.context.catalog))
      return {call};
    overloads = scope.state.context.functions.find_functions(node->name);
  }
  if (overloads.empty() || !overloads.front().is_set_returning())
    return {resolve_unknown_type(scope.state, resolve_expression(scope, expression))};
  ResolvedList arguments = resolve_expressions(scope, node->arguments);
  if (node->name != "unnest" || arguments.size() < 2) {
    return {make_set_returning_call(scope.state, node->name, arguments, expression.location)};
  }
  for (ResolvedPtr& argument : arguments) {
    argument = make_set_returning_call(scope.state, node->name, {argument}, expression.location);
  }
  return arguments;
}

// Gives an anonymous record the fields of the column definition list.
ResolvedPtr define_columns(ResolverState& state, const ResolvedPtr& call,
                           const ast::FunctionTable& node) {
  const bool needs_columns = call->type.id == TypeId::kRecord && call->type.row_type == nullptr;
  if (needs_columns == node.column_definitions.empty()) {
    throw_error_at(
        call->location, sqlstate::kSyntaxError,
        needs_columns
            ? "a column definition list is required for functions returning \"record\""
            : "a column definition list is only allowed for functions returning \"record\"");
  }
  if (!needs_columns) return call;
  RowType row_type;
  // Only the results of such functions are converted to the columns, and checked by their domains.
  const auto resolve_type =
      call->has_node<resolved::RoutineCall>() ||
              (call->has_node<resolved::Call>() && takes_result_fields(get_callee(*call)))
          ? resolve_type_or_domain
          : resolve_type_name;
  for (const auto& [name, type] : node.column_definitions)
    append_field(row_type, name, make_value_type(resolve_type(type, state.context.catalog)));
  return make_resolved(call->node, make_record_type(std::move(row_type)), call->arguments,
                       call->location);
}

// Returns the name of the only output parameter of `call`, which may be empty.
std::string find_output_name(const ResolvedExpression& call, CatalogReader& catalog) {
  if (const auto* node = call.find_node<resolved::RoutineCall>()) {
    for (const RoutineParameter& parameter :
         catalog.find_stored_routine(node->routine_id)->parameters) {
      if (is_output_mode(parameter.mode)) return parameter.name;
    }
  } else if (call.has_node<resolved::Call>() && !get_callee(call).output_columns.empty()) {
    return std::string(get_callee(call).output_columns[0].name);
  }
  return {};
}

}  // namespace

FromEntry resolve_function_table(NameScope& scope, const ast::FunctionTable& node,
                                 const std::string& alias) {
  const ScopedAssignment guard(scope.clause, {"functions in FROM"});
  CatalogReader& catalog = scope.state.context.catalog;
  FromEntry entry{.name = alias.empty() ? derive_column_name(*node.call) : alias,
                  .relation_index = static_cast<std::uint32_t>(scope.query->relations.size())};
  const auto add_column = [&](std::string_view name, const ValueType& type) {
    check_output_count(entry.columns.size() + 1);
    entry.columns.push_back({std::string(name), entry.relation_index,
                             static_cast<ColumnNumber>(entry.columns.size() + 1),
                             make_reference_type(type)});
  };
  resolved::FunctionTable table{.has_ordinality = node.has_ordinality,
                                .is_rows_from = !node.later_calls.empty()};
  std::vector<std::string> call_names;
  const auto add_calls = [&](const ast::FunctionTable& source) {
    for (const ResolvedPtr& call : resolve_calls(scope, *source.call)) {
      if (!source.column_definitions.empty())
        table.defined_call_indexes.push_back(static_cast<std::uint32_t>(table.calls.size()));
      table.calls.push_back(define_columns(scope.state, call, source));
      call_names.push_back(derive_column_name(*source.call));
    }
  };
  add_calls(node);
  std::ranges::for_each(node.later_calls, add_calls);
  table.has_column_definitions = !table.is_rows_from && !table.defined_call_indexes.empty();
  for (const ResolvedPtr& call : table.calls) {
    RowType& expansion = table.expansions.emplace_back();
    if (call->type.row_type == nullptr) {
      std::string name = find_output_name(*call, catalog);
      if (name.empty())
        name = table.calls.size() == 1 ? entry.name : call_names[table.expansions.size() - 1];
      add_column(name, {.id = call->type.id,
                        .collation = call->type.collation,
                        .domain_id = call->type.domain_id,
                        .element_domain_id = call->type.element_domain_id});
      continue;
    }
    expansion.fields = list_row_fields(*call->type.row_type, catalog);
    if (expansion.fields.empty()) throw_unsupported("a function in FROM without columns");
    for (const RecordField& field : expansion.fields)
      add_column(field.name, make_value_type({.type_id = field.type_id,
                                              .domain_id = field.domain_id,
                                              .element_domain_id = field.element_domain_id},
                                             DerivedCollation{field.collation}));
  }
  if (node.has_ordinality) add_column("ordinality", {TypeId::kInt8});
  entry.is_scalar = entry.columns.size() == 1 && table.expansions[0].fields.empty();
  add_relation(scope, {std::move(table), entry.name});
  return entry;
}

std::optional<FromEntry> resolve_transition_table(NameScope& scope, const ast::RelationName& name) {
  const ExecutionContext& execution = scope.state.context.execution;
  const TriggerCall* call = execution.trigger;
  if (call == nullptr || execution.variables == nullptr || !name.schema.empty())
    return std::nullopt;
  const bool is_new = name.name == call->trigger.new_table_name;
  if (!is_new && name.name != call->trigger.old_table_name) return std::nullopt;
  const TablePtr table = get_relation_definition(call->table.id, scope.state.context.catalog);
  const ResolvedPtr rows = make_resolved(
      resolved::Call{get_transition_generator().id}, make_value_type({make_row_type(table->id)}),
      {make_resolved(resolved::Constant{Value::from_bool(is_new)}, {TypeId::kBool})});
  const resolved::FunctionTable source{.calls = {rows},
                                       .expansions = {{.fields = list_row_fields(*table)}}};
  FromEntry entry = make_table_entry(*table, name.name, add_relation(scope, {source, name.name}));
  entry.table = nullptr;
  entry.system_columns.clear();
  for (std::size_t index = 0; index < entry.columns.size(); ++index)
    entry.columns[index].number = static_cast<ColumnNumber>(index + 1);
  return entry;
}

}  // namespace holdfast::sql
