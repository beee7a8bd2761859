#include "sql/binder/write_binder.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "sql/binder/coercion.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/from_binder.h"
#include "sql/binder/implication.h"
#include "sql/binder/query_binder.h"
#include "sql/binder/record_fields.h"
#include "sql/binder/select_binder.h"
#include "sql/binder/stored_expressions.h"
#include "sql/catalog/expression_upgrade.h"
#include "sql/parser/parser.h"

namespace holdfast::sql {
namespace {

TablePtr resolve_target_table(Scope& scope, const ast::RelationName& name,
                              PrivilegeSet privileges) {
  TablePtr table = resolve_table(scope, name, LockMode::kRowExclusive, privileges);
  if (table->kind == RelationKind::kView) throw_unsupported("writing to a view");
  if (table->kind == RelationKind::kVirtualTable) {
    throw_sql_error(sqlstate::kInsufficientPrivilege,
                    fmt::format("permission denied for table {}", table->name));
  }
  return table;
}

PrivilegeSet get_required_privileges(const ast::Insert& node) {
  if (node.on_conflict && node.on_conflict->is_update) {
    return kInsertPrivilege | kUpdatePrivilege | kSelectPrivilege;
  }
  const bool has_conflict_target = node.on_conflict && (!node.on_conflict->index_keys.empty() ||
                                                        !node.on_conflict->constraint_name.empty());
  return node.returning.empty() && !has_conflict_target ? kInsertPrivilege
                                                        : kInsertPrivilege | kSelectPrivilege;
}

PrivilegeSet get_required_privileges(const ast::Update& /*node*/) {
  return kUpdatePrivilege | kSelectPrivilege;
}

PrivilegeSet get_required_privileges(const ast::Delete& /*node*/) {
  return kDeletePrivilege | kSelectPrivilege;
}

const ColumnDefinition& resolve_target_column(const TableDefinition& table,
                                              const ast::ColumnName& name) {
  if (const ColumnDefinition* column = table.find_column(name.name)) return *column;
  throw_error_at(
      name.location, sqlstate::kUndefinedColumn,
      fmt::format(R"(column "{}" of relation "{}" does not exist)", name.name, table.name));
}

bool is_default(const ast::Expression& expression) {
  return std::holds_alternative<ast::DefaultValue>(expression.node);
}

ExpressionPtr bind_column_value(Scope& scope, const ColumnDefinition& column, const RowItem& item) {
  return coerce_to_column(scope.state, item.bind_value(scope),
                          {column.type_id, column.type_modifier}, column.name,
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

void reject_generated_column(const TableDefinition& table, const ColumnDefinition& column,
                             fmt::format_string<const std::string&> message) {
  if (table.find_generated_column(column.number) == nullptr) return;
  throw SqlException({.sqlstate = sqlstate::kGeneratedAlways,
                      .message = fmt::format(message, column.name),
                      .detail = fmt::format("Column \"{}\" is a generated column.", column.name)});
}

// The right side of one item of SET.
struct AssignedRow {
  std::vector<RowItem> items;
  std::optional<SlotAssignment> record;  // The row of a subquery, whose fields `items` read.
};

AssignedRow expand_assigned_row(Scope& scope, const ast::Assignment& node) {
  const ast::Expression& source = *node.value;
  if (!node.is_row) return {.items = {{&source}}};
  if (const auto* row = std::get_if<ast::RowConstructor>(&source.node)) {
    return {.items = expand_row(scope, row->fields)};
  }
  const ExpressionPtr subquery = bind_expression(scope, source);
  const Slot slot = scope.state.statement.allocate_slot();
  const ExpressionPtr record = copy_record_fields(make_slot_like(slot, *subquery), *subquery);
  AssignedRow row{.record = SlotAssignment{slot, subquery}};
  for (const RecordField& field : *record->record_fields) {
    row.items.push_back({&source, select_record_field(record, field.name, source.location)});
  }
  return row;
}

ColumnAssignment bind_assignment(Scope& scope, const ColumnDefinition& column,
                                 const RowItem& item) {
  if (is_default(*item.node)) return {column.number, bind_column_default(scope.state, column)};
  if (column.identity == IdentityKind::kAlways) {
    throw_generated_always(
        column, fmt::format("column \"{}\" can only be updated to DEFAULT", column.name), {});
  }
  return {column.number, bind_column_value(scope, column, item)};
}

std::vector<ColumnAssignment> bind_assignments(Scope& scope, const TableDefinition& table,
                                               const std::vector<ast::Assignment>& nodes) {
  const ScopedAssignment guard(scope.clause, {"UPDATE"});
  std::vector<ColumnAssignment> assignments;
  for (const ast::Assignment& node : nodes) {
    const AssignedRow row = expand_assigned_row(scope, node);
    if (row.items.size() != node.columns.size()) {
      throw_error_at(node.value->location, sqlstate::kSyntaxError,
                     "number of columns does not match number of values");
    }
    for (std::size_t index = 0; index < row.items.size(); ++index) {
      const ColumnDefinition& column = resolve_target_column(table, node.columns[index]);
      if (std::ranges::count(assignments, column.number, &ColumnAssignment::column_number) > 0) {
        throw_sql_error(sqlstate::kSyntaxError,
                        fmt::format("multiple assignments to same column \"{}\"", column.name));
      }
      if (!is_default(*row.items[index].node)) {
        reject_generated_column(table, column, "column \"{}\" can only be updated to DEFAULT");
      }
      assignments.push_back(bind_assignment(scope, column, row.items[index]));
    }
    if (!row.record) continue;
    // Assignments are evaluated in column order, so the row's first column runs the subquery.
    const auto first =
        std::ranges::min_element(assignments.end() - std::ssize(row.items), assignments.end(), {},
                                 &ColumnAssignment::column_number);
    first->value = make_let(row.record->slot, row.record->value, first->value);
  }
  std::ranges::sort(assignments, {}, &ColumnAssignment::column_number);
  return assignments;
}

// Assigning a column that a foreign key could reference needs the stronger lock.
LockMode get_upsert_lock_mode(const TableDefinition& table,
                              const std::vector<ColumnAssignment>& assignments) {
  for (const IndexDefinition& index : table.indexes) {
    if (!index.can_be_referenced()) continue;
    for (const ColumnAssignment& assignment : assignments) {
      if (std::ranges::count(index.keys, assignment.column_number, &IndexKey::column_number) > 0) {
        return LockMode::kForUpdate;
      }
    }
  }
  return LockMode::kForNoKeyUpdate;
}

// Binds the target, FROM and WHERE of UPDATE or DELETE. The target is first in scope.relations.
template <typename Node>
TableRelation& bind_target_rows(Scope& scope, const Node& node) {
  const TablePtr table = resolve_target_table(scope, node.table, get_required_privileges(node));
  scope.relations.push_back(bind_table(scope, table, node.alias));
  scope.from_names.push_back(table->name);
  scope.relations.front().is_referenceable = false;
  InnerJoin join{.inputs = bind_from_items(scope, node.from)};
  scope.relations.front().is_referenceable = true;
  const RelationPtr target = scope.relations.front().relation;
  join.inputs.insert(join.inputs.begin(), target);
  scope.query->from = make_relation(std::move(join));
  bind_conjuncts(scope, node.where, {"WHERE"}, scope.query->conditions);
  return std::get<TableRelation>(target->node);
}

class InsertBinder {
 public:
  InsertBinder(Scope& scope, const ast::Insert& node)
      : scope_(scope),
        state_(scope.state),
        node_(node),
        table_(resolve_target_table(scope, node.table, get_required_privileges(node))) {}

  void bind_insert() {
    resolve_columns();
    InsertNode insert{.write_plan = bind_write_plan(table_, state_.context)};
    for (const ColumnDefinition& column : table_->columns) {
      insert.values.push_back(bind_column_default(state_, column));
    }
    if (node_.source != nullptr) {
      const ExpressionList values = bind_source(*node_.source, insert.values);
      for (std::size_t index = 0; index < values.size(); ++index) {
        if (!is_overridden(*columns_[index])) {
          insert.values[get_column_index(index)] = values[index];
        }
      }
    }
    if (node_.on_conflict) insert.on_conflict = bind_conflict_action(*node_.on_conflict);
    insert.new_row_slot = allocate_row_slots(state_.statement, *table_, node_.alias);
    scope_.relations = {make_table_scope(*table_, node_.alias, insert.new_row_slot)};
    bind_outputs(scope_, node_.returning, {"RETURNING"});
    scope_.query->write = std::move(insert);
  }

 private:
  [[nodiscard]] std::size_t get_column_index(std::size_t value_index) const {
    return static_cast<std::size_t>(columns_[value_index]->number - 1);
  }

  [[nodiscard]] bool is_overridden(const ColumnDefinition& column) const {
    return column.identity != IdentityKind::kNone &&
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
    reject_generated_column(*table_, column,
                            "cannot insert a non-DEFAULT value into column \"{}\"");
    if (column.identity != IdentityKind::kAlways ||
        node_.overriding != ast::Insert::Overriding::kNone) {
      return;
    }
    throw_generated_always(
        column, fmt::format("cannot insert a non-DEFAULT value into column \"{}\"", column.name),
        "Use OVERRIDING SYSTEM VALUE to override.");
  }

  // Returns the values of the leading `columns_`, which read the rows of the query's FROM.
  ExpressionList bind_source(const ast::Query& source, const ExpressionList& defaults) {
    const auto* values = std::get_if<ast::Values>(&source.body);
    if (values != nullptr && source.ctes.empty() && source.order_by.empty() &&
        source.limit == nullptr && source.offset == nullptr) {
      return bind_values(*values, defaults);
    }
    QueryRelation relation{.query = bind_query(scope_, source, UnknownOutputs::kKeep)};
    ExpressionList& outputs = relation.query->outputs;
    check_value_count(outputs.size(), [&](std::size_t index) { return outputs[index]->location; });
    ExpressionList result;
    for (std::size_t index = 0; index < outputs.size(); ++index) {
      const ColumnDefinition& column = *columns_[index];
      check_accepts_value(column);
      outputs[index] =
          coerce_to_column(state_, outputs[index], {column.type_id, column.type_modifier},
                           column.name, outputs[index]->location);
      relation.slots.push_back(state_.statement.allocate_slot({.name = column.name}));
      result.push_back(make_slot_like(relation.slots.back(), *outputs[index]));
    }
    scope_.query->from = make_relation(std::move(relation));
    return result;
  }

  ExpressionList bind_values(const ast::Values& node, const ExpressionList& defaults) {
    const std::vector<std::vector<RowItem>> rows = expand_values(scope_, node);
    check_value_count(rows[0].size(),
                      [&](std::size_t index) { return get_start_location(*rows[0][index].node); });
    const ScopedAssignment guard(scope_.clause,
                                 {.name = "VALUES", .allows_generators = node.rows.size() == 1});
    ValuesNode values;
    for (const std::vector<RowItem>& row : rows) {
      ExpressionList& bound_row = values.rows.emplace_back();
      for (std::size_t index = 0; index < row.size(); ++index) {
        const ColumnDefinition& column = *columns_[index];
        if (!is_default(*row[index].node)) {
          check_accepts_value(column);
          bound_row.push_back(bind_column_value(scope_, column, row[index]));
        } else {
          bound_row.push_back(is_overridden(column) ? make_constant({}, column.type_id)
                                                    : defaults[get_column_index(index)]);
        }
      }
    }
    if (values.rows.size() == 1) return values.rows[0];
    ExpressionList result;
    for (const ExpressionPtr& value : values.rows[0]) {
      values.slots.push_back(state_.statement.allocate_slot());
      result.push_back(make_slot_like(values.slots.back(), *value));
    }
    scope_.query->from = make_relation(std::move(values));
    return result;
  }

  std::size_t find_constraint_index(const std::string& name) const {
    for (std::size_t index = 0; index < table_->indexes.size(); ++index) {
      const IndexDefinition& definition = table_->indexes[index];
      if (definition.name == name && definition.constraint_id != kNoObject) return index;
    }
    throw_sql_error(
        sqlstate::kUndefinedObject,
        fmt::format(R"(constraint "{}" for table "{}" does not exist)", name, table_->name));
  }

  // Precondition: the target, whose columns start at `first_slot`, is the only relation in scope.
  std::vector<std::size_t> infer_arbiter_indexes(const ast::OnConflict& node, Slot first_slot) {
    if (!node.constraint_name.empty()) return {find_constraint_index(node.constraint_name)};
    if (node.index_keys.empty() && node.is_update) {
      throw_error_at(node.location, sqlstate::kSyntaxError,
                     "ON CONFLICT DO UPDATE requires inference specification or constraint name",
                     "For example, ON CONFLICT (column_name).");
    }
    std::vector<std::size_t> arbiters = find_matching_indexes(node, first_slot);
    if (!arbiters.empty() || node.index_keys.empty()) return arbiters;
    // An upgrade may have given the index COLLATE "C".
    ast::OnConflict ascii_node = node;
    for (ast::ExpressionPtr& key : ascii_node.index_keys)
      key = parse_expression(format_with_ascii_locale(*key));
    if (node.index_predicate)
      ascii_node.index_predicate =
          parse_expression(format_with_ascii_locale(*node.index_predicate));
    arbiters = find_matching_indexes(ascii_node, first_slot);
    if (!arbiters.empty()) return arbiters;
    throw_sql_error(
        sqlstate::kInvalidColumnReference,
        "there is no unique or exclusion constraint matching the ON CONFLICT specification");
  }

  std::vector<std::size_t> find_matching_indexes(const ast::OnConflict& node, Slot first_slot) {
    const ScopedAssignment guard(scope_.clause, {"index expressions"});
    const ScopedAssignment float_guard(state_.has_exact_float_text, true);
    const ScopedAssignment literal_guard(state_.folds_session_literals, true);
    const ExpressionList keys = bind_expressions(scope_, node.index_keys);
    // Only with folded constants does a key have the shape of the stored expression.
    for (const ExpressionPtr& key : keys) require_constant_literals(*key);
    ExpressionList conditions;
    bind_conjuncts(scope_, node.index_predicate, {"WHERE"}, conditions);
    const auto is_subset = [](const ExpressionList& subset, const ExpressionList& superset) {
      return std::ranges::all_of(
          subset, [&](const ExpressionPtr& key) { return contains_expression(superset, key); });
    };

    std::vector<std::size_t> arbiters;
    const std::vector<BoundIndex> indexes = bind_indexes(state_, *table_, first_slot);
    for (std::size_t position = 0; position < indexes.size(); ++position) {
      const BoundIndex& index = indexes[position];
      const bool is_match =
          keys.empty() || (is_subset(keys, index.keys) && is_subset(index.keys, keys) &&
                           (index.predicate == nullptr ||
                            is_arbiter_predicate_implied(index.predicate, conditions)));
      if (index.definition->is_unique && is_match) arbiters.push_back(position);
    }
    return arbiters;
  }

  ConflictAction bind_conflict_action(const ast::OnConflict& node) {
    ConflictAction action{
        .is_update = node.is_update,
        .excluded_row_slot = allocate_row_slots(state_.statement, *table_, "excluded"),
        .existing_row_slot = allocate_row_slots(state_.statement, *table_, node_.alias)};
    scope_.relations = {make_table_scope(*table_, node_.alias, action.existing_row_slot)};
    action.arbiter_indexes = infer_arbiter_indexes(node, action.existing_row_slot);
    if (!node.is_update) return action;

    scope_.relations.push_back(make_table_scope(*table_, "excluded", action.excluded_row_slot));
    scope_.from_names.emplace_back("excluded");
    action.assignments = bind_assignments(scope_, *table_, node.assignments);
    action.lock_mode = get_upsert_lock_mode(*table_, action.assignments);
    ExpressionList conditions;
    bind_conjuncts(scope_, node.where, {"WHERE"}, conditions);
    action.condition = make_condition(conditions);
    return action;
  }

  Scope& scope_;
  BinderState& state_;
  const ast::Insert& node_;
  TablePtr table_;
  std::vector<const ColumnDefinition*> columns_;
};

}  // namespace

void bind_write(Scope& scope, const ast::Insert& node) { InsertBinder(scope, node).bind_insert(); }

void bind_write(Scope& scope, const ast::Update& node) {
  TableRelation& target = bind_target_rows(scope, node);
  const TableDefinition& table = *target.table;
  UpdateNode update{.write_plan = bind_write_plan(target.table, scope.state.context),
                    .key_slot = target.get_key_slot(),
                    .old_row_slot = target.first_slot,
                    .new_row_slot = allocate_row_slots(scope.state.statement, table, node.alias),
                    .assignments = bind_assignments(scope, table, node.assignments)};
  // TableWriter takes the stronger lock only if a key really changes, since ORMs assign every
  // column.
  target.lock = RowLock{LockMode::kForNoKeyUpdate};
  scope.relations.front() = make_table_scope(table, node.alias, update.new_row_slot);
  bind_outputs(scope, node.returning, {"RETURNING"});
  scope.query->write = std::move(update);
}

void bind_write(Scope& scope, const ast::Delete& node) {
  TableRelation& target = bind_target_rows(scope, node);
  target.lock = RowLock{LockMode::kForUpdate};
  bind_outputs(scope, node.returning, {"RETURNING"});
  scope.query->write = DeleteNode{.write_plan = bind_write_plan(target.table, scope.state.context),
                                  .key_slot = target.get_key_slot(),
                                  .old_row_slot = target.first_slot};
}

}  // namespace holdfast::sql
