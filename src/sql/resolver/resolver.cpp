#include "sql/resolver/resolver.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "sql/catalog/user_types.h"
#include "sql/resolver/coercion.h"
#include "sql/resolver/expression_resolver.h"
#include "sql/resolver/query_resolver.h"
#include "sql/resolver/variable_source.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

ResolvedStatement resolve_statement(ResolverState state, const ast::Query& query) {
  const BindingContext& context = state.context;
  NameScope root_scope{.state = state};
  ResolvedQueryPtr result = resolve_nested_query(root_scope, query);
  if (VariableSource* variables = context.execution.variables)
    variables->set_outputs(result->outputs, context.catalog);
  const auto unknown = std::ranges::find(state.parameter_types, TypeId::kUnknown);
  if (unknown != state.parameter_types.end()) {
    throw_sql_error(sqlstate::kIndeterminateDatatype,
                    fmt::format("could not determine data type of parameter ${}",
                                unknown - state.parameter_types.begin() + 1));
  }
  return {std::move(result), std::move(state.parameter_types), state.has_compared_literals};
}

}  // namespace

ResolvedStatement resolve_query(const ast::Query& query, std::vector<TypeId> parameter_types,
                                const BindingContext& context) {
  return resolve_statement({.context = context, .parameter_types = std::move(parameter_types)},
                           query);
}

ResolvedQueryPtr resolve_stored_query(const ast::Query& query, const BindingContext& context) {
  return resolve_statement({.context = context, .is_stored_query = true}, query).query;
}

ResolvedPtr resolve_standalone_expression(const ast::Expression& expression,
                                          const ExpressionOptions& options,
                                          const BindingContext& context) {
  ResolverState state{.context = context};
  NameScope scope{.state = state, .clause = {options.construct}};
  if (options.table != nullptr) scope.relations.push_back(make_table_entry(*options.table, {}, 0));
  return coerce_to_target(resolve_expression(scope, expression), options, context);
}

ResolvedPtr coerce_to_target(const ResolvedPtr& value, const ExpressionOptions& options,
                             const BindingContext& context) {
  ResolverState state{.context = context};
  if (options.target_type == TypeId::kUnspecified) return resolve_unknown_type(state, value);
  const ast::Location location = get_start_location(*value);
  if (options.target_column_name.empty() && options.target_modifier == kNoTypeModifier) {
    std::string_view construct = options.construct;
    if (construct == "check constraints") construct = "CHECK";
    if (construct == "index predicates") construct = "WHERE";
    return coerce_argument(state, value, options.target_type, construct, location);
  }
  return coerce_to_column(state, value, {options.target_type, options.target_modifier},
                          options.target_column_name, location);
}

ResolvedType resolve_type_name(const ast::TypeName& name, CatalogReader& catalog) {
  ResolvedType type = resolve_type_or_domain(name, catalog);
  while (type.domain_id != kNoObject) {
    const TablePtr domain = catalog.find_table(type.domain_id);
    if (!domain->checks.empty() || domain->columns[0].is_not_null)
      throw_unsupported("a domain with constraints in this position");
    type.domain_id = domain->columns[0].domain_id;
  }
  return type;
}

ResolvedType resolve_declared_type(TypeId declared_type, CatalogReader& catalog) {
  if (!has_row_elements(declared_type)) return {declared_type};
  const TablePtr domain = catalog.find_table(get_definition_id(declared_type));
  if (!domain) {
    throw_sql_error(sqlstate::kUndefinedObject,
                    fmt::format("type with OID {} does not exist", to_integer(declared_type)));
  }
  if (domain->kind != RelationKind::kDomain) return {declared_type};
  if (is_array_type(declared_type)) throw_unsupported("an array of a domain");
  return {domain->columns[0].type_id, domain->columns[0].type_modifier, domain->id};
}

ResolvedType resolve_type_or_domain(const ast::TypeName& name, CatalogReader& catalog) {
  return call_with_location(name.location, [&] {
    const TypeId type_id = get_type(name.schema, name.name, catalog);
    const TablePtr domain =
        has_row_elements(type_id) ? catalog.find_table(get_definition_id(type_id)) : nullptr;
    if (domain && domain->kind == RelationKind::kDomain) {
      if (name.is_array || is_array_type(type_id)) throw_unsupported("an array of a domain");
      if (domain->columns.empty() || !name.modifiers.empty())
        throw_sql_error(sqlstate::kSyntaxError, "invalid use of domain \"" + domain->name + "\"");
      return ResolvedType{domain->columns[0].type_id, domain->columns[0].type_modifier, domain->id};
    }
    return ResolvedType{
        name.is_array ? get_array_type(type_id) : type_id,
        name.modifiers.empty() ? kNoTypeModifier : pack_type_modifier(type_id, name.modifiers)};
  });
}

}  // namespace holdfast::sql
