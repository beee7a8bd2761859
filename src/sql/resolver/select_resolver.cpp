#include "sql/resolver/select_resolver.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "sql/parser/sql_text.h"
#include "sql/resolved/redundant_casts.h"
#include "sql/resolved/tree_encoding.h"
#include "sql/resolver/call_resolver.h"
#include "sql/resolver/coercion.h"
#include "sql/resolver/expression_resolver.h"
#include "sql/resolver/from_resolver.h"

namespace holdfast::sql {
namespace {

constexpr Clause make_output_clause(std::string_view name) {
  return {
      .name = name, .allows_aggregates = true, .allows_windows = true, .allows_generators = true};
}

std::optional<std::size_t> find_output_by_name(NameScope& scope, const std::string& name,
                                               std::string_view clause, ast::Location location) {
  const std::vector<resolved::OutputColumn>& outputs = scope.query->outputs;
  std::optional<std::size_t> match;
  for (std::size_t index = 0; index < outputs.size(); ++index) {
    if (outputs[index].name != name) continue;
    scope.state.check_interrupts();
    if (!match) {
      match = index;
    } else if (are_trees_equal(remove_redundant_casts(outputs[*match].value),
                               remove_redundant_casts(outputs[index].value))) {
      scope.state.has_compared_literals |= !outputs[index].value->has_node<resolved::Column>();
    } else {
      throw_error_at(location, sqlstate::kAmbiguousColumn,
                     fmt::format("{} \"{}\" is ambiguous", clause, name));
    }
  }
  return match;
}

// Returns the index of the output that `key` names by its alias or its ordinal number.
std::optional<std::size_t> find_named_output(NameScope& scope, const ast::Expression& key,
                                             std::string_view clause) {
  if (const auto* reference = std::get_if<ast::ColumnReference>(&key.node)) {
    if (reference->is_star || reference->names.size() != 1 ||
        (clause == "GROUP BY" && has_local_column(scope, reference->names[0]))) {
      return std::nullopt;
    }
    return find_output_by_name(scope, reference->names[0], clause, key.location);
  }
  const auto* literal = std::get_if<ast::Literal>(&key.node);
  if (literal == nullptr) return std::nullopt;
  if (literal->kind != ast::Literal::Kind::kInteger) {
    throw_error_at(key.location, sqlstate::kSyntaxError,
                   fmt::format("non-integer constant in {}", clause));
  }
  std::size_t ordinal = 0;
  if (!absl::SimpleAtoi(literal->text, &ordinal) || ordinal < 1 ||
      ordinal > scope.query->outputs.size()) {
    throw_error_at(key.location, sqlstate::kInvalidColumnReference,
                   fmt::format("{} position {} is not in select list", clause, literal->text));
  }
  return ordinal - 1;
}

// Prepares an output for use as a key, and returns it.
const ResolvedExpression& use_output_as_key(NameScope& scope, std::size_t index) {
  ResolvedPtr& output = scope.query->outputs[index].value;
  output = resolve_unknown_type(scope.state, output);
  return *output;
}

// Resolves an item of ORDER BY, GROUP BY or DISTINCT ON.
ResolvedPtr resolve_key(NameScope& scope, const ast::Expression& node, Clause clause) {
  const std::optional<std::size_t> index = find_named_output(scope, node, clause.name);
  scope.state.check_interrupts();
  ResolvedPtr key = index
                        ? make_resolved(resolved::Output{static_cast<std::uint32_t>(*index)},
                                        use_output_as_key(scope, *index).type, {}, node.location)
                        : resolve_unknown_type(scope.state, resolve_in_clause(scope, node, clause));
  check_key_type(scope.state, key->type, clause.name == "ORDER BY" ? "ordering" : "equality",
                 get_start_location(node));
  return key;
}

void resolve_order_by(NameScope& scope, const ast::Query& node) {
  for (const ast::SortItem& item : node.order_by) {
    scope.query->order_by.push_back(
        {resolve_key(scope, *item.expression, make_output_clause("ORDER BY")), item.is_descending,
         item.is_nulls_first});
  }
}

void resolve_limit(NameScope& scope, const ast::Query& node) {
  scope.query->offset = resolve_row_count(scope, node.offset, "OFFSET");
  scope.query->limit = resolve_row_count(scope, node.limit, "LIMIT");
}

void resolve_distinct(NameScope& scope, const ast::Select& select) {
  ResolvedQuery& query = *scope.query;
  query.is_distinct = true;
  for (const ast::ExpressionPtr& key : select.distinct_on) {
    query.distinct_on.push_back(resolve_key(scope, *key, make_output_clause("DISTINCT ON")));
  }
  if (!select.distinct_on.empty()) return;
  for (std::size_t index = 0; index < query.outputs.size(); ++index) {
    const ResolvedExpression& key = use_output_as_key(scope, index);
    check_key_type(scope.state, key.type, "equality", key.location);
  }
}

std::uint32_t resolve_locked_relation(const NameScope& scope, const ast::RelationName& name,
                                      LockMode mode) {
  const auto entry = std::ranges::find(scope.relations, name.name, &FromEntry::name);
  if (entry == scope.relations.end()) {
    throw_error_at(name.location, sqlstate::kUndefinedTable,
                   fmt::format("relation \"{}\" in {} clause not found in FROM clause", name.name,
                               get_row_lock_name(mode)));
  }
  const auto& source = scope.query->relations[entry->relation_index].source;
  if (!std::holds_alternative<resolved::Table>(source) &&
      !std::holds_alternative<resolved::DerivedTable>(source)) {
    throw_error_at(name.location, sqlstate::kFeatureNotSupported,
                   fmt::format("{} cannot be applied to a join, a function or a WITH query",
                               get_row_lock_name(mode)));
  }
  return entry->relation_index;
}

}  // namespace

void resolve_outputs(NameScope& scope, const std::vector<ast::SelectItem>& items, Clause clause) {
  std::vector<resolved::OutputColumn>& outputs = scope.query->outputs;
  const ScopedAssignment guard(scope.clause, clause);
  for (const ast::SelectItem& item : items) {
    const ast::Expression& node = *item.expression;
    if (auto columns = try_expand_star(scope, node)) {
      std::ranges::move(*columns, std::back_inserter(outputs));
    } else {
      ResolvedPtr value = resolve_expression(scope, node);
      outputs.push_back(
          {item.alias.empty() ? derive_column_name(node, scope.state.subquery_names) : item.alias,
           std::move(value)});
    }
    check_output_count(outputs.size());
  }
}

void resolve_select(NameScope& scope, const ast::Query& node, const ast::Select& select) {
  ResolvedQuery& query = *scope.query;
  resolve_from_items(scope, select.from);
  resolve_outputs(scope, select.items, make_output_clause("SELECT"));
  query.where = resolve_condition(scope, select.where, {"WHERE"});
  query.having =
      resolve_condition(scope, select.having, {.name = "HAVING", .allows_aggregates = true});
  resolve_order_by(scope, node);
  for (const ast::ExpressionPtr& key : select.group_by) {
    query.group_by.push_back(
        resolve_key(scope, *key, {.name = "GROUP BY", .allows_generators = true}));
  }
  query.grouping_sets = select.grouping_sets;
  query.has_distinct_sets = select.has_distinct_sets;
  if (select.is_distinct) resolve_distinct(scope, select);
  resolve_limit(scope, node);
  const ScopedAssignment guard(scope.clause,
                               {.name = "window definitions", .allows_aggregates = true});
  for (const ast::Window& window : select.named_windows) {
    query.windows.push_back(resolve_window(scope, window));
  }
}

void resolve_result_clauses(NameScope& scope, const ast::Query& node) {
  resolve_order_by(scope, node);
  resolve_limit(scope, node);
}

void resolve_locking_clauses(NameScope& scope, const ast::Query& node) {
  for (const ast::LockingClause& clause : node.locking_clauses) {
    resolved::LockingClause result{clause.mode, clause.wait_action};
    for (const ast::RelationName& name : clause.tables) {
      result.relation_indexes.push_back(resolve_locked_relation(scope, name, clause.mode));
    }
    scope.query->locking_clauses.push_back(std::move(result));
  }
}

}  // namespace holdfast::sql
