#include "sql/resolver/from_resolver.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "common/fiber.h"
#include "sql/catalog/virtual_tables.h"
#include "sql/resolver/call_resolver.h"
#include "sql/resolver/coercion.h"
#include "sql/resolver/collation_derivation.h"
#include "sql/resolver/cte_resolver.h"
#include "sql/resolver/expression_resolver.h"
#include "sql/resolver/function_table_resolver.h"
#include "sql/resolver/query_resolver.h"
#include "sql/resolver/released_text_rules.h"

namespace holdfast::sql {
namespace {

// Returns the entries that `item` adds to the scope. The last one stands for the whole item.
FromEntries resolve_from_item(NameScope& scope, const ast::FromItem& item);

void append_entries(FromEntries& entries, FromEntries additions) {
  for (FromEntry& addition : additions) {
    const auto has_same_name = [&](const FromEntry& other) {
      return other.name == addition.name &&
             (other.schema.empty() || addition.schema.empty() || other.schema == addition.schema);
    };
    if (!addition.name.empty() && std::ranges::any_of(entries, has_same_name)) {
      throw_sql_error(sqlstate::kDuplicateAlias,
                      fmt::format("table name \"{}\" specified more than once", addition.name));
    }
    entries.push_back(std::move(addition));
  }
}

// Makes the deparser prefer the present name of `column`.
void store_column_alias(NameScope& scope, const ColumnEntry& column) {
  std::vector<std::string>& aliases = scope.query->relations[column.relation_index].column_aliases;
  const auto index = static_cast<std::size_t>(column.number - 1);
  aliases.resize(std::max(aliases.size(), index + 1));
  aliases[index] = column.name;
}

void apply_alias(NameScope& scope, FromEntry& entry, const ast::Alias& alias) {
  if (alias.name.empty()) return;
  if (alias.column_names.size() > entry.columns.size()) {
    throw_sql_error(sqlstate::kInvalidColumnReference,
                    fmt::format("table \"{}\" has {} columns available but {} columns specified",
                                alias.name, entry.columns.size(), alias.column_names.size()));
  }
  scope.query->relations[entry.relation_index].alias = entry.name = alias.name;
  entry.schema = {};
  for (std::size_t index = 0; index < alias.column_names.size(); ++index) {
    entry.columns[index].name = alias.column_names[index];
    store_column_alias(scope, entry.columns[index]);
  }
}

// Looks up a table, a view, a virtual table or a sequence.
TablePtr get_readable_relation(const ResolverState& state, const ast::RelationName& written_name) {
  CatalogReader& catalog = state.context.catalog;
  const ast::RelationName name =
      state.is_released_text() ? qualify_stored_name(written_name) : written_name;
  if (!state.is_released_text()) catalog.check_schema_usage(name.schema);
  const std::optional<RelationEntry> relation = catalog.find_relation(name.schema, name.name);
  if (relation && relation->kind == RelationKind::kSequence) return make_sequence_table(*relation);
  const bool is_table = relation && relation->kind != RelationKind::kIndex &&
                        relation->kind < RelationKind::kCompositeType;
  if (TablePtr table = is_table ? catalog.find_table(relation->id) : nullptr) return table;
  return catalog.get_table(name);
}

void apply_released_names(ReleasedTextRules& rules, FromEntry& entry) {
  for (ColumnEntry& column : entry.columns) {
    column.name =
        rules.find_column_name(*entry.table, entry.table->get_column(column.number)).value_or("");
  }
  std::erase_if(entry.columns, [](const ColumnEntry& column) { return column.name.empty(); });
}

void hide_generated_columns(const std::vector<std::string>& copied_names, FromEntry& entry) {
  for (const std::string& name : copied_names) std::ignore = entry.table->get_copyable_column(name);
  std::erase_if(entry.columns, [&](const ColumnEntry& column) {
    return entry.table->get_column(column.number).is_generated();
  });
}

FromEntry resolve_node(NameScope& scope, const ast::TableReference& node, const ast::Alias& alias) {
  if (std::optional<FromEntry> entry = resolve_cte_reference(scope, node.name)) {
    return std::move(*entry);
  }
  if (std::optional<FromEntry> entry = resolve_transition_table(scope, node.name)) {
    for (const ColumnEntry& column : entry->columns) store_column_alias(scope, column);
    return std::move(*entry);
  }
  const TablePtr table = get_readable_relation(scope.state, node.name);
  if (node.copied_column_names && table->is_partitioned()) {
    throw_error_at(ast::kNoLocation, sqlstate::kWrongObjectType,
                   fmt::format("cannot copy from partitioned table \"{}\"", table->name),
                   "Try the COPY (SELECT ...) TO variant.");
  }
  FromEntry entry =
      add_table(scope, table, alias.name, node.name.is_only || node.copied_column_names);
  if (node.copied_column_names) hide_generated_columns(*node.copied_column_names, entry);
  if (scope.state.is_released_text()) {
    apply_released_names(*scope.state.context.released_text_rules, entry);
  }
  if (entry.name != table->name) scope.from_names.push_back(table->name);
  return entry;
}

FromEntry resolve_node(NameScope& scope, const ast::DerivedTable& node,
                       const ast::Alias& /*alias*/) {
  std::optional<ScopedAssignment<FromEntries>> guard;
  if (!node.is_lateral) guard.emplace(scope.relations, FromEntries{});
  const ResolvedQueryPtr query = resolve_nested_query(scope, *node.query);
  const std::uint32_t index = add_relation(scope, {resolved::DerivedTable{query, node.is_lateral}});
  return {.relation_index = index, .columns = make_column_entries(*query, index)};
}

FromEntry resolve_node(NameScope& scope, const ast::FunctionTable& node, const ast::Alias& alias) {
  FromEntry entry = resolve_function_table(scope, node, alias.name);
  for (const ColumnEntry& column : entry.columns) store_column_alias(scope, column);
  return entry;
}

// Removes the column `name` from `columns` and returns it.
ColumnEntry extract_using_column(std::vector<ColumnEntry>& columns, const std::string& name,
                                 std::string_view side) {
  const auto match_count = std::ranges::count(columns, name, &ColumnEntry::name);
  if (match_count == 0) {
    throw_sql_error(
        sqlstate::kUndefinedColumn,
        fmt::format("column \"{}\" specified in USING clause does not exist in {} table", name,
                    side));
  }
  if (match_count > 1) {
    throw_sql_error(
        sqlstate::kAmbiguousColumn,
        fmt::format("common column name \"{}\" appears more than once in {} table", name, side));
  }
  const auto position = std::ranges::find(columns, name, &ColumnEntry::name);
  ColumnEntry column = std::move(*position);
  columns.erase(position);
  return column;
}

// Appends the merged column to `join`, which will have `join_index`, and returns its entry.
ColumnEntry merge_columns(ResolverState& state, const ColumnEntry& left, const ColumnEntry& right,
                          resolved::Join& join, std::uint32_t join_index) {
  using Kind = ast::Join::Kind;
  ResolvedList values = {left.make_reference(), right.make_reference()};
  const ValueType type = coerce_to_common_type(state, values, "JOIN/USING", ast::kNoLocation);
  join.merged_columns.push_back({left.name, left.make_node(), right.make_node(),
                                 make_operator_call(state, "=", left.make_reference(),
                                                    right.make_reference(), ast::kNoLocation)});
  ResolvedPtr& value = join.merged_columns.back().value;
  const auto has_common_type = [&](const ValueType& other) {
    return other.id == type.id && other.modifier == type.modifier;
  };
  if (join.kind == Kind::kFull) {
    value = make_resolved(resolved::ConditionalFunction{}, type, values);
  } else {
    // An inner join prefers the input that needs no conversion.
    const bool uses_right =
        join.kind == Kind::kRight ||
        (join.kind == Kind::kInner && !has_common_type(left.type) && has_common_type(right.type));
    const ColumnEntry& input = uses_right ? right : left;
    if (has_common_type(input.type)) return input;
    value = make_resolved(resolved::Cast{},
                          make_value_type({type.id, type.modifier}, input.type.collation),
                          {input.make_reference()});
  }
  return {left.name, join_index, static_cast<ColumnNumber>(join.merged_columns.size()),
          value->type};
}

// Sets the merged columns of `join`, and returns all of its columns.
std::vector<ColumnEntry> list_join_columns(NameScope& scope, const ast::Join& node,
                                           std::vector<ColumnEntry> left,
                                           std::vector<ColumnEntry> right, resolved::Join& join) {
  constexpr std::size_t kMaxJoinColumnCount = 32767;
  const auto join_index = static_cast<std::uint32_t>(scope.query->relations.size());
  std::vector<std::string> names = node.using_columns;
  for (const ColumnEntry& column : left) {
    scope.state.check_interrupts();
    if (node.is_natural && std::ranges::count(right, column.name, &ColumnEntry::name) > 0) {
      names.push_back(column.name);
    }
  }
  std::vector<ColumnEntry> columns;
  for (const std::string& name : names) {
    scope.state.check_interrupts();
    if (std::ranges::count(columns, name, &ColumnEntry::name) > 0) {
      throw_sql_error(
          sqlstate::kDuplicateColumn,
          fmt::format("column name \"{}\" appears more than once in USING clause", name));
    }
    const ColumnEntry left_column = extract_using_column(left, name, "left");
    const ColumnEntry right_column = extract_using_column(right, name, "right");
    columns.push_back(merge_columns(scope.state, left_column, right_column, join, join_index));
  }
  columns.reserve(columns.size() + left.size() + right.size());
  std::ranges::move(left, std::back_inserter(columns));
  std::ranges::move(right, std::back_inserter(columns));
  if (columns.size() > kMaxJoinColumnCount) {
    throw_sql_error(sqlstate::kProgramLimitExceeded,
                    fmt::format("joins can have at most {} columns", kMaxJoinColumnCount));
  }
  return columns;
}

// `nulling_kind` is the kind of join, besides FULL, that can replace the rows of `input` with
// NULLs.
FromEntries resolve_join_input(NameScope& scope, const ast::Join& join, const ast::FromItem& input,
                               ast::Join::Kind nulling_kind) {
  const bool is_nullable = join.kind == nulling_kind || join.kind == ast::Join::Kind::kFull;
  const ScopedAssignment guard(scope.nonrecursive_construct,
                               is_nullable ? "an outer join" : scope.nonrecursive_construct);
  return resolve_from_item(scope, input);
}

// Resolves the right input of `join`, in which the entries of the left one are lateral.
FromEntries resolve_right_input(NameScope& scope, const ast::Join& join,
                                FromEntries& left_entries) {
  const std::size_t outer_count = scope.relations.size();
  for (FromEntry& entry : left_entries) {
    entry.is_referenceable =
        join.kind == ast::Join::Kind::kInner || join.kind == ast::Join::Kind::kLeft;
    scope.relations.push_back(std::move(entry));
  }
  FromEntries entries = resolve_join_input(scope, join, *join.right, ast::Join::Kind::kLeft);
  for (std::size_t index = 0; index < left_entries.size(); ++index) {
    left_entries[index] = std::move(scope.relations[outer_count + index]);
    left_entries[index].is_referenceable = true;
  }
  scope.relations.resize(outer_count);
  return entries;
}

FromEntries resolve_join(NameScope& scope, const ast::Join& node, const ast::Alias& alias) {
  FromEntries entries = resolve_join_input(scope, node, *node.left, ast::Join::Kind::kRight);
  const std::size_t left_position = entries.size() - 1;
  append_entries(entries, resolve_right_input(scope, node, entries));
  const FromEntry& left = entries[left_position];
  const FromEntry& right = entries.back();

  resolved::Join join{node.kind, left.relation_index, right.relation_index};
  FromEntry result{.columns = list_join_columns(scope, node, left.columns, right.columns, join)};
  std::swap(scope.relations, entries);
  join.condition = resolve_condition(scope, node.condition, {"JOIN conditions"});
  std::swap(scope.relations, entries);
  result.relation_index = add_relation(scope, {std::move(join)});

  if (!node.using_alias.empty()) {
    append_entries(entries, {{.name = node.using_alias,
                              .relation_index = result.relation_index,
                              .columns = {result.columns.begin(),
                                          result.columns.begin() + std::ssize(node.using_columns)},
                              .is_using_alias = true}});
  }

  // An alias hides the inputs. Otherwise only those with a name remain useful.
  std::erase_if(entries,
                [&](const FromEntry& entry) { return !alias.name.empty() || entry.name.empty(); });
  for (FromEntry& entry : entries) entry.has_visible_columns = false;
  entries.push_back(std::move(result));
  return entries;
}

FromEntries resolve_from_item(NameScope& scope, const ast::FromItem& item) {
  check_stack_depth();
  scope.state.size.count_relation(scope.state.column_count);
  FromEntries entries;
  std::visit(
      [&]<typename Node>(const Node& node) {
        if constexpr (std::is_same_v<Node, ast::Join>) {
          entries = resolve_join(scope, node, item.alias);
        } else {
          entries.push_back(resolve_node(scope, node, item.alias));
          scope.state.column_count += entries.back().columns.size();
        }
      },
      item.node);
  apply_alias(scope, entries.back(), item.alias);
  scope.from_names.push_back(entries.back().name);
  return entries;
}

}  // namespace

void resolve_from_items(NameScope& scope, const std::vector<ast::FromItemPtr>& items) {
  for (const ast::FromItemPtr& item : items) {
    FromEntries entries = resolve_from_item(scope, *item);
    scope.query->from.push_back(entries.back().relation_index);
    append_entries(scope.relations, std::move(entries));
  }
}

FromEntry add_table(NameScope& scope, const TablePtr& table, const std::string& alias,
                    bool is_only) {
  scope.tables.push_back(table);
  return make_table_entry(*table, alias,
                          add_relation(scope, {resolved::Table{table->id, is_only}, alias}));
}

}  // namespace holdfast::sql
