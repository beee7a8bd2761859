#include "sql/resolver/write_resolver.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "sql/catalog/partitions.h"
#include "sql/resolver/coercion.h"
#include "sql/resolver/expression_resolver.h"
#include "sql/resolver/from_resolver.h"
#include "sql/resolver/literals.h"
#include "sql/resolver/query_resolver.h"
#include "sql/resolver/record_types.h"
#include "sql/resolver/select_resolver.h"

namespace holdfast::sql {
namespace {

TablePtr resolve_target_table(NameScope& scope, const ast::RelationName& name) {
  CatalogReader& catalog = scope.state.context.catalog;
  catalog.check_schema_usage(name.schema);
  TablePtr table = catalog.get_table(name);

  if (table->is_materialized_view())
    throw_sql_error(sqlstate::kWrongObjectType,
                    fmt::format("cannot change materialized view \"{}\"", table->name));
  if (table->kind == RelationKind::kVirtualTable) {
    throw_sql_error(sqlstate::kInsufficientPrivilege,
                    fmt::format("permission denied for table {}", table->name));
  }
  return table;
}

const ColumnDefinition& resolve_target_column(const TableDefinition& table,
                                              const ast::ColumnName& name) {
  if (const ColumnDefinition* column = table.find_column(name.name)) return *column;
  throw_error_at(
      name.location, sqlstate::kUndefinedColumn,
      fmt::format(R"(column "{}" of relation "{}" does not exist)", name.name, table.name));
}

// One value of a row in VALUES or SET.
struct RowItem {
  const ast::Expression* node = nullptr;
  ResolvedPtr value;  // Set if `node` stands for several values, as `t.*` does.

  [[nodiscard]] bool is_default() const {
    return std::holds_alternative<ast::DefaultValue>(node->node);
  }
};

// Replaces each `t.*` with its columns, and leaves the other items unresolved.
std::vector<RowItem> expand_row(NameScope& scope, const ast::ExpressionList& row) {
  std::vector<RowItem> items;
  items.reserve(row.size());
  for (const ast::ExpressionPtr& node : row) {
    auto columns = try_expand_star(scope, *node);
    if (!columns) {
      items.push_back({node.get()});
      continue;
    }
    for (resolved::OutputColumn& column : *columns) {
      items.push_back({node.get(), std::move(column.value)});
    }
  }
  return items;
}

ResolvedPtr resolve_column_value(NameScope& scope, const ColumnDefinition& column,
                                 const RowItem& item) {
  if (item.is_default()) {
    return make_resolved(resolved::ColumnDefault{column.number},
                         {column.type_id, column.type_modifier});
  }
  return coerce_to_column(
      scope.state, item.value != nullptr ? item.value : resolve_expression(scope, *item.node),
      {column.type_id, column.type_modifier, column.domain_id}, column.name,
      get_start_location(*item.node));
}

[[noreturn]] void throw_generated_always(const ColumnDefinition& column, std::string message,
                                         std::string hint) {
  throw SqlException(
      {.sqlstate = sqlstate::kGeneratedAlways,
       .message = std::move(message),
       .detail = fmt::format("Column \"{}\" is an identity column defined as GENERATED ALWAYS.",
                             column.name),
       .hint = std::move(hint)});
}

void reject_generated_column(const ColumnDefinition& column,
                             fmt::format_string<const std::string&> message) {
  if (!column.is_generated()) return;
  throw SqlException({.sqlstate = sqlstate::kGeneratedAlways,
                      .message = fmt::format(message, column.name),
                      .detail = fmt::format("Column \"{}\" is a generated column.", column.name)});
}

// Returns the right side of one item of SET. Stores a subquery there in `assignment`.
std::vector<RowItem> expand_assigned_row(NameScope& scope, const ast::Assignment& node,
                                         resolved::Assignment& assignment) {
  const ast::Expression& source = *node.value;
  if (!node.is_row) return {{&source}};
  if (const auto* row = std::get_if<ast::RowConstructor>(&source.node)) {
    return expand_row(scope, row->fields);
  }
  assignment.row = resolve_expression(scope, source);
  const ResolvedPtr record = make_resolved(resolved::Operand{}, assignment.row->type);
  std::vector<RowItem> items;
  for (const RecordField& field : record->type.row_type->fields) {
    scope.state.check_interrupts();
    items.push_back(
        {&source, select_record_field(scope.state, record, field.name, source.location)});
  }
  return items;
}

void check_updatable(const TableDefinition& table, const ColumnDefinition& column,
                     const BindingContext& context) {
  reject_generated_column(column, "column \"{}\" can only be updated to DEFAULT");
  if (get_identity_kind(table, column, context.catalog) != IdentityKind::kAlways) return;
  // A subscription stores the publisher's value. Its triggers follow the usual rule.
  if (context.execution.call == nullptr &&
      context.execution.session.get_replication_role() == ReplicationRole::kSubscription)
    return;
  throw_generated_always(
      column, fmt::format("column \"{}\" can only be updated to DEFAULT", column.name), {});
}

std::vector<resolved::Assignment> resolve_assignments(NameScope& scope,
                                                      const TableDefinition& table,
                                                      const std::vector<ast::Assignment>& nodes) {
  const ScopedAssignment guard(scope.clause, {"UPDATE"});
  std::vector<resolved::Assignment> assignments;
  std::set<ColumnNumber> assigned_columns;
  for (const ast::Assignment& node : nodes) {
    resolved::Assignment& assignment = assignments.emplace_back();
    const std::vector<RowItem> items = expand_assigned_row(scope, node, assignment);
    if (items.size() != node.columns.size()) {
      throw_error_at(node.value->location, sqlstate::kSyntaxError,
                     "number of columns does not match number of values");
    }
    for (std::size_t index = 0; index < items.size(); ++index) {
      const ColumnDefinition& column = resolve_target_column(table, node.columns[index]);
      if (!assigned_columns.insert(column.number).second) {
        throw_sql_error(sqlstate::kSyntaxError,
                        fmt::format("multiple assignments to same column \"{}\"", column.name));
      }
      if (!items[index].is_default()) check_updatable(table, column, scope.state.context);
      assignment.values.push_back(
          {column.number, resolve_column_value(scope, column, items[index])});
    }
  }
  return assignments;
}

// Resolves the target, FROM and WHERE of UPDATE or DELETE, and returns the target.
template <typename Node>
TablePtr resolve_target_rows(NameScope& scope, const Node& node) {
  TablePtr table = resolve_target_table(scope, node.table);
  scope.relations.push_back(add_table(scope, table, node.alias, node.table.is_only));
  scope.query->from = {0};
  scope.from_names.push_back(table->name);
  scope.relations.front().is_referenceable = false;
  resolve_from_items(scope, node.from);
  scope.relations.front().is_referenceable = true;
  scope.query->where = resolve_condition(scope, node.where, {"WHERE"});
  return table;
}

class InsertResolver {
 public:
  InsertResolver(NameScope& scope, const ast::Insert& node, TablePtr table)
      : scope_(scope), node_(node), table_(std::move(table)) {}

  resolved::Insert resolve_new_rows() {
    resolve_columns();
    resolved::Insert insert{.overriding = node_.overriding};
    if (node_.source != nullptr) {
      const ResolvedList values = resolve_source(*node_.source);
      for (std::size_t index = 0; index < values.size(); ++index) {
        if (is_overridden(*columns_[index])) continue;
        insert.values.push_back({columns_[index]->number, values[index]});
      }
    }
    return insert;
  }

  void resolve_insert() {
    FromEntry target = add_table(scope_, table_, node_.alias);
    resolved::Insert insert = resolve_new_rows();
    scope_.relations.push_back(std::move(target));
    if (node_.on_conflict) insert.on_conflict = resolve_conflict_clause(*node_.on_conflict);
    resolve_outputs(scope_, node_.returning, {"RETURNING"});
    scope_.query->write = std::move(insert);
  }

 private:
  [[nodiscard]] bool is_overridden(const ColumnDefinition& column) const {
    return get_identity_kind(*table_, column, scope_.state.context.catalog) !=
               IdentityKind::kNone &&
           node_.overriding == ast::Insert::Overriding::kUserValue;
  }

  void resolve_columns() {
    for (const ast::ColumnName& name : node_.columns) {
      const ColumnDefinition* column = &resolve_target_column(*table_, name);
      if (std::ranges::count(columns_, column) > 0) {
        throw_error_at(name.location, sqlstate::kDuplicateColumn,
                       fmt::format("column \"{}\" specified more than once", name.name));
      }
      columns_.push_back(column);
    }
    if (!columns_.empty()) return;
    for (const ColumnDefinition& column : table_->columns) {
      if (!column.is_dropped) columns_.push_back(&column);
    }
  }

  template <typename GetLocation>
  void check_value_count(std::size_t value_count, const GetLocation& get_value_location) const {
    if (value_count > columns_.size()) {
      throw_error_at(get_value_location(columns_.size()), sqlstate::kSyntaxError,
                     "INSERT has more expressions than target columns");
    }
    if (value_count < node_.columns.size()) {
      throw_error_at(node_.columns[value_count].location, sqlstate::kSyntaxError,
                     "INSERT has more target columns than expressions");
    }
  }

  void check_accepts_value(const ColumnDefinition& column) const {
    reject_generated_column(column, "cannot insert a non-DEFAULT value into column \"{}\"");
    if (get_identity_kind(*table_, column, scope_.state.context.catalog) != IdentityKind::kAlways ||
        node_.overriding != ast::Insert::Overriding::kNone) {
      return;
    }
    throw_generated_always(
        column, fmt::format("cannot insert a non-DEFAULT value into column \"{}\"", column.name),
        "Use OVERRIDING SYSTEM VALUE to override.");
  }

  // Makes `source` the query's FROM, and returns references to its columns, which hold `values`.
  ResolvedList add_source(resolved::Relation source, ResolvedList values) {
    const std::uint32_t relation_index = add_relation(scope_, std::move(source));
    scope_.query->from = {relation_index};
    ColumnNumber number = 0;
    for (ResolvedPtr& value : values) {
      value = make_resolved(resolved::Column{{0, relation_index}, ++number}, value->type, {},
                            value->location);
    }
    return values;
  }

  // Returns the values of the leading `columns_`, which read the rows of the query's FROM.
  ResolvedList resolve_source(const ast::Query& source) {
    const auto* rows = std::get_if<ast::Values>(&source.body);
    if (rows != nullptr && source.ctes.empty() && source.order_by.empty() &&
        source.limit == nullptr && source.offset == nullptr) {
      return resolve_values(*rows);
    }
    const auto query = resolve_nested_query(scope_, source, UnknownOutputs::kKeep);
    check_value_count(query->outputs.size(),
                      [&](std::size_t index) { return query->outputs[index].value->location; });
    const auto coerce_value = [&](ResolvedPtr& value, const ColumnDefinition& column) {
      value = coerce_to_column(scope_.state, value,
                               {column.type_id, column.type_modifier, column.domain_id},
                               column.name, value->location);
    };
    ResolvedList values;
    for (resolved::OutputColumn& output : query->outputs) {
      const ColumnDefinition& column = *columns_[values.size()];
      check_accepts_value(column);
      if (output.value->type.id == TypeId::kUnknown) coerce_value(output.value, column);
      values.push_back(output.value);
    }
    values = add_source({resolved::DerivedTable{query}}, std::move(values));
    for (std::size_t index = 0; index < values.size(); ++index) {
      coerce_value(values[index], *columns_[index]);
    }
    return values;
  }

  ResolvedList resolve_values(const ast::Values& node) {
    const ScopedAssignment guard(scope_.clause,
                                 {.name = "VALUES", .allows_generators = node.rows.size() == 1});
    resolved::Values values;
    for (const ast::ExpressionList& row : node.rows) {
      scope_.state.check_interrupts();
      const std::vector<RowItem> items = expand_row(scope_, row);
      if (!values.rows.empty()) check_row_length(row, items.size(), values.rows[0].values.size());
      check_value_count(items.size(),
                        [&](std::size_t index) { return get_start_location(*items[index].node); });
      values.rows.push_back({resolve_row(items)});
    }
    ResolvedList first_row = values.rows[0].values;
    if (values.rows.size() == 1) return first_row;
    return add_source({std::move(values)}, std::move(first_row));
  }

  ResolvedList resolve_row(const std::vector<RowItem>& items) {
    ResolvedList values;
    values.reserve(items.size());
    for (const RowItem& item : items) {
      const ColumnDefinition& column = *columns_[values.size()];
      if (!item.is_default()) check_accepts_value(column);
      values.push_back(item.is_default() && is_overridden(column)
                           ? make_null_constant({column.type_id})
                           : resolve_column_value(scope_, column, item));
    }
    return values;
  }

  [[nodiscard]] ObjectId get_constraint_index_id(const std::string& name) const {
    for (const IndexDefinition& index : table_->indexes) {
      if (index.name == name && index.constraint_id != kNoObject) return index.id;
    }
    throw_sql_error(
        sqlstate::kUndefinedObject,
        fmt::format(R"(constraint "{}" for table "{}" does not exist)", name, table_->name));
  }

  // Precondition: the target is the only relation in scope.
  resolved::OnConflict resolve_conflict_clause(const ast::OnConflict& node) {
    resolved::OnConflict clause{.is_update = node.is_update};
    if (!node.constraint_name.empty()) {
      clause.constraint_index_id = get_constraint_index_id(node.constraint_name);
    }
    for (const ast::ExpressionPtr& key : node.index_keys) {
      clause.index_keys.push_back(resolve_in_clause(scope_, *key, {"index expressions"}));
    }
    clause.index_predicate = resolve_condition(scope_, node.index_predicate, {"WHERE"});
    if (!node.is_update) return clause;

    scope_.relations.push_back(add_table(scope_, table_, "excluded"));
    scope_.from_names.emplace_back("excluded");
    clause.excluded_relation_index = scope_.relations.back().relation_index;
    clause.assignments = resolve_assignments(scope_, *table_, node.assignments);
    clause.condition = resolve_condition(scope_, node.where, {"WHERE"});
    scope_.relations.pop_back();
    return clause;
  }

  NameScope& scope_;
  const ast::Insert& node_;
  TablePtr table_;
  std::vector<const ColumnDefinition*> columns_;
};

}  // namespace

void resolve_write(NameScope& scope, const ast::Insert& node) {
  InsertResolver(scope, node, resolve_target_table(scope, node.table)).resolve_insert();
}

void resolve_write(NameScope& scope, const ast::Update& node) {
  const TablePtr table = resolve_target_rows(scope, node);
  scope.query->write = resolved::Update{resolve_assignments(scope, *table, node.assignments)};
  resolve_outputs(scope, node.returning, {"RETURNING"});
}

void resolve_write(NameScope& scope, const ast::Merge& node) {
  const TablePtr table = resolve_target_rows(scope, node);
  resolved::Merge merge;
  for (const ast::MergeClause& source : node.clauses) {
    const ScopedAssignment hide_target(
        scope.relations,
        FromEntries(scope.relations.begin() + (source.is_matched ? 0 : 1), scope.relations.end()));
    resolved::MergeClause clause{
        source.is_matched, resolve_condition(scope, source.condition, {"MERGE WHEN conditions"})};
    if (const auto* insert = std::get_if<ast::Insert>(&source.action)) {
      clause.action = InsertResolver(scope, *insert, table).resolve_new_rows();
    } else if (const auto* update = std::get_if<ast::Update>(&source.action)) {
      clause.action = resolved::Update{resolve_assignments(scope, *table, update->assignments)};
    } else if (std::holds_alternative<ast::Delete>(source.action)) {
      clause.action = resolved::Delete{};
    }
    merge.clauses.push_back(std::move(clause));
  }
  scope.query->write = std::move(merge);
}

void resolve_write(NameScope& scope, const ast::Delete& node) {
  resolve_target_rows(scope, node);
  scope.query->write = resolved::Delete{};
  resolve_outputs(scope, node.returning, {"RETURNING"});
}

}  // namespace holdfast::sql
