#include "sql/resolver/cte_resolver.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "sql/resolver/query_resolver.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

void set_cte_columns(CteEntry& cte, const ResolvedQuery& query) {
  const ast::CommonTableExpression& node = *cte.node;
  if (node.column_names.size() > query.outputs.size()) {
    throw_error_at(
        node.location, sqlstate::kInvalidColumnReference,
        fmt::format("WITH query \"{}\" has {} columns available but {} columns specified",
                    node.name, query.outputs.size(), node.column_names.size()));
  }
  cte.columns = make_column_entries(query, 0);
  for (std::size_t index = 0; index < node.column_names.size(); ++index) {
    cte.columns[index].name = node.column_names[index];
  }
}

CteEntry declare_cte(NameScope& scope, const ast::CommonTableExpression& node) {
  if (std::ranges::any_of(scope.ctes,
                          [&](const CteEntry& other) { return other.node->name == node.name; })) {
    throw_error_at(node.location, sqlstate::kDuplicateAlias,
                   fmt::format("WITH query name \"{}\" specified more than once", node.name));
  }
  scope.state.size.count_relation(scope.state.column_count);
  return {.node = &node};
}

// Precondition: cte.columns are those of the initial term.
void check_recursive_query(const ResolverState& state, const CteEntry& cte,
                           const ResolvedQuery& query) {
  for (std::size_t index = 0; index < query.outputs.size(); ++index) {
    const ValueType& initial = cte.columns[index].type;
    const ValueType& overall = query.outputs[index].value->type;
    const auto throw_mismatch = [&](SqlState sqlstate, std::string_view initial_text,
                                    std::string_view overall_text) {
      throw_sql_error(sqlstate, fmt::format("recursive query \"{}\" column {} has {} in "
                                            "non-recursive term but {} overall",
                                            cte.node->name, index + 1, initial_text, overall_text));
    };
    // The releases stored views without comparing modifiers or collations.
    if (initial.id == overall.id && state.is_released_text()) continue;
    if (initial.id != overall.id || initial.modifier != overall.modifier) {
      throw_mismatch(sqlstate::kDatatypeMismatch,
                     "type " + format_type_name(initial.id, initial.modifier),
                     "type " + format_type_name(overall.id, overall.modifier));
    }
    const Collation overall_collation = overall.collation.is_indeterminate()
                                            ? overall.collation.conflicting_collation
                                            : overall.collation.collation;
    if (initial.collation.collation != overall_collation) {
      throw_mismatch(
          sqlstate::kCollationMismatch,
          fmt::format("collation \"{}\"", get_collation_name(initial.collation.collation)),
          fmt::format("collation \"{}\"", get_collation_name(overall_collation)));
    }
  }
  if (!query.order_by.empty() || query.limit != nullptr || query.offset != nullptr) {
    throw_unsupported("ORDER BY, LIMIT or OFFSET in a recursive query");
  }
}

void resolve_cte(NameScope& scope, CteEntry& cte) {
  using enum resolved::Materialization;
  const ast::CommonTableExpression& node = *cte.node;
  cte.state = CteEntry::State::kInInitialTerm;
  const ResolvedQueryPtr query = resolve_cte_query(scope, cte);
  if (cte.has_recursive_reference) check_recursive_query(scope.state, cte, *query);
  cte.state = CteEntry::State::kResolved;
  set_cte_columns(cte, *query);
  if (query->has_write() && scope.parent->parent != nullptr) {
    throw_error_at(node.location, sqlstate::kFeatureNotSupported,
                   "WITH clause containing a data-modifying statement must be at the top level");
  }
  scope.query->ctes.push_back({node.name, node.column_names,
                               !node.is_materialized   ? kDefault
                               : *node.is_materialized ? kAlways
                                                       : kNever,
                               query});
}

// Each iteration sees only the rows of the previous one. That computes the fixed point only if the
// recursive term is linear and monotonic in the reference.
void check_recursive_reference(const NameScope& scope, const NameScope& owner, const CteEntry& cte,
                               ast::Location location) {
  const auto* operation = std::get_if<ast::SetOperation>(&cte.node->query->body);
  if (operation == nullptr || operation->kind != ast::SetOperation::Kind::kUnion) {
    throw_error_at(cte.node->location, sqlstate::kInvalidRecursion,
                   fmt::format("recursive query \"{}\" does not have the form non-recursive-term "
                               "UNION [ALL] recursive-term",
                               cte.node->name));
  }
  std::string_view construct;
  for (const NameScope* level = &scope; level != &owner && construct.empty();
       level = level->parent) {
    construct = level->nonrecursive_construct;
  }
  if (cte.state == CteEntry::State::kInInitialTerm) construct = "its non-recursive term";
  if (construct.empty() && !cte.has_recursive_reference) return;
  throw_error_at(
      location, sqlstate::kInvalidRecursion,
      fmt::format("recursive reference to query \"{}\" must not appear {}{}", cte.node->name,
                  construct.empty() ? "more than once" : "within ", construct));
}

FromEntry add_cte_reference(NameScope& scope, NameScope& owner, resolved::CteReference reference,
                            ast::Location location) {
  CteEntry& cte = owner.ctes[reference.index];
  const std::string& name = cte.node->name;
  if (cte.state == CteEntry::State::kPending) {
    throw_error_at(location, sqlstate::kFeatureNotSupported,
                   fmt::format("a forward reference to WITH query \"{}\" is not supported", name));
  }
  if (cte.state != CteEntry::State::kResolved) {
    check_recursive_reference(scope, owner, cte, location);
    cte.has_recursive_reference = scope.has_recursive_reference = true;
  } else if (owner.query->ctes[reference.index].query->has_write() && cte.columns.empty()) {
    throw_error_at(location, sqlstate::kFeatureNotSupported,
                   fmt::format("WITH query \"{}\" does not have a RETURNING clause", name));
  }
  FromEntry entry{
      .name = name, .relation_index = add_relation(scope, {reference}), .columns = cte.columns};
  for (ColumnEntry& column : entry.columns) column.relation_index = entry.relation_index;
  return entry;
}

}  // namespace

void resolve_with_clause(NameScope& scope, const ast::Query& node) {
  scope.query->is_recursive = node.is_recursive;
  if (node.is_recursive) {
    for (const ast::CommonTableExpression& cte : node.ctes) {
      scope.ctes.push_back(declare_cte(scope, cte));
    }
    for (CteEntry& cte : scope.ctes) resolve_cte(scope, cte);
    return;
  }
  for (const ast::CommonTableExpression& cte : node.ctes) {
    CteEntry entry = declare_cte(scope, cte);
    resolve_cte(scope, entry);
    scope.ctes.push_back(std::move(entry));
  }
}

std::optional<FromEntry> resolve_cte_reference(NameScope& scope, const ast::RelationName& name) {
  if (!name.schema.empty()) return std::nullopt;
  std::uint32_t levels_up = 0;
  for (NameScope* owner = &scope; owner != nullptr; owner = owner->parent, ++levels_up) {
    for (std::uint32_t index = 0; index < owner->ctes.size(); ++index) {
      if (owner->ctes[index].node->name != name.name) continue;
      return add_cte_reference(scope, *owner, {levels_up, index}, name.location);
    }
  }
  return std::nullopt;
}

void begin_recursive_term(CteEntry& cte, const ResolvedQuery& initial_term) {
  set_cte_columns(cte, initial_term);
  for (ColumnEntry& column : cte.columns) {
    if (column.type.id == TypeId::kUnknown) column.type.id = TypeId::kText;
    column.type.row_type = nullptr;  // The recursive term may yield records with other fields.
  }
  cte.state = CteEntry::State::kInRecursiveTerm;
}

}  // namespace holdfast::sql
