#pragma once

// The names that are visible in each part of a statement.

#include <string>
#include <string_view>
#include <vector>

#include "common/scoped_assignment.h"
#include "sql/resolver/resolver_state.h"

namespace holdfast::sql {

struct ColumnEntry {
  std::string name;
  // For a column of a join, these identify the input's column unless the join computes the value.
  std::uint32_t relation_index = 0;
  ColumnNumber number = 0;
  ValueType type;

  [[nodiscard]] resolved::Column make_node(std::uint32_t levels_up = 0) const {
    return {{levels_up, relation_index}, number};
  }
  [[nodiscard]] ResolvedPtr make_reference(std::uint32_t levels_up = 0,
                                           ast::Location location = ast::kNoLocation) const {
    return make_resolved(make_node(levels_up), type, {}, location);
  }
};

struct FromEntry {
  std::string name;         // Empty for a join without an alias.
  std::string_view schema;  // Empty unless `name` is that of a table or a view.
  std::uint32_t relation_index = 0;
  const TableDefinition* table = nullptr;  // Null unless the relation is a table or a view.
  std::vector<ColumnEntry> columns;
  std::vector<ColumnEntry> system_columns;  // Found only by name, and not through a join.
  // False for an input of a join, whose columns are found through the join unless qualified.
  bool has_visible_columns = true;
  // False for the left input of a RIGHT or FULL join while its right input is resolved.
  bool is_referenceable = true;
  bool is_scalar = false;  // A function with one column, for which `name` also stands.
  bool is_using_alias = false;
};

using FromEntries = std::vector<FromEntry>;

struct CteEntry {
  enum class State : std::uint8_t { kPending, kInInitialTerm, kInRecursiveTerm, kResolved };
  const ast::CommonTableExpression* node = nullptr;
  State state = State::kPending;
  std::vector<ColumnEntry> columns;  // Without a relation index.
  bool has_recursive_reference = false;
};

// The part of a statement that an expression is in.
struct Clause {
  std::string_view name;  // For error messages.
  bool allows_aggregates = false;
  bool allows_windows = false;
  bool allows_generators = false;
};

// The names of one query level.
struct NameScope {
  ResolverState& state;
  NameScope* parent = nullptr;
  ResolvedQuery* query = nullptr;  // Null outside a query.
  FromEntries relations;
  std::vector<std::string> from_names;  // All names in FROM so far, visible or not.
  std::vector<TablePtr> tables;         // Owns what `relations` point to.
  std::vector<CteEntry> ctes;           // Parallel to query->ctes.
  Clause clause;
  // The construct of this level that is being resolved, such as "an outer join", if a recursive
  // reference is invalid within it.
  std::string_view nonrecursive_construct;
  bool has_recursive_reference = false;  // Among the level's own FROM items.
  std::optional<ast::Location> first_aggregate_location;
};

// Returns a column, or the record that `t` or `t.*` stands for. Throws 42703, 42702 or 42P01.
ResolvedPtr resolve_column(NameScope& scope, const ast::ColumnReference& reference,
                           ast::Location location);
// Returns the columns of `*` or `t.*`.
std::vector<resolved::OutputColumn> expand_star(NameScope& scope,
                                                const ast::ColumnReference& reference,
                                                ast::Location location);
// Returns the reference if `expression` is `*` or `t.*`, or nullptr.
const ast::ColumnReference* find_star(const ast::Expression& expression);
// Returns whether the unqualified `name` is a column of this query level.
bool has_local_column(const NameScope& scope, std::string_view name);

// `alias` may be empty. The result points to `table`.
FromEntry make_table_entry(const TableDefinition& table, std::string_view alias,
                           std::uint32_t relation_index);
// Returns the columns of a relation whose rows are those of `query`.
std::vector<ColumnEntry> make_column_entries(const ResolvedQuery& query,
                                             std::uint32_t relation_index);

// Appends `relation` to scope.query, and returns its index.
std::uint32_t add_relation(NameScope& scope, resolved::Relation relation);

}  // namespace holdfast::sql
