#include "sql/binder/scope.h"

#include <fmt/format.h>

#include "sql/binder/call_builder.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/expression_lowering.h"
#include "sql/binder/hierarchy_lowering.h"
#include "sql/resolved/row_types.h"

namespace holdfast::sql {
namespace {

// Returns a value that is not NULL in any row of `relation`. It may add that value to the relation.
ExpressionPtr make_row_marker(BoundStatement& statement, Relation& relation) {
  const auto* table = std::get_if<TableRelation>(&relation.node);
  if (table != nullptr && table->table->kind != RelationKind::kVirtualTable) {
    return make_slot(table->get_key_slot(), TypeId::kBytea);
  }
  const Slot slot = statement.allocate_slot();
  relation.node = InnerJoin{{make_relation(std::move(relation.node)),
                             make_relation(ValuesNode{{{make_boolean(true)}}, {slot}})}};
  return make_slot(slot, TypeId::kBool);
}

}  // namespace

Scope& Scope::get_ancestor(std::uint32_t levels_up) {
  Scope* ancestor = this;
  for (; levels_up > 0; --levels_up) {
    ancestor = ancestor->parent;
    if (ancestor->subquery != nullptr) ancestor = ancestor->parent;
  }
  return *ancestor;
}

ExpressionPtr lower_column(Scope& scope, const ResolvedExpression& expression,
                           const resolved::Column& node) {
  const Scope& owner = scope.get_ancestor(node.relation.levels_up);
  const ScopeRelation& relation = owner.relations[node.relation.index];
  if (node.number < 0) {
    const auto* table =
        relation.relation ? std::get_if<TableRelation>(&relation.relation->node) : nullptr;
    if (table == nullptr || table->first_slot != relation.first_slot)
      throw_unsupported("a system column of a new row");
    return import_outer_value(scope, owner, make_system_column(*table, node.number));
  }
  const auto index = static_cast<Slot>(node.number - 1);
  if (!relation.merged_values.empty()) {
    return import_outer_value(scope, owner, relation.merged_values[index]);
  }
  return import_outer_value(scope, owner,
                            make_expression({.kind = ExpressionKind::kSlot,
                                             .type_id = expression.type.id,
                                             .type_modifier = expression.type.modifier,
                                             .index = relation.first_slot + index,
                                             .location = expression.location}));
}

ExpressionPtr lower_whole_row(Scope& scope, const ResolvedExpression& expression,
                              const resolved::WholeRow& node) {
  BinderState& state = scope.state;
  const RowType& row_type = *expression.type.row_type;
  const std::vector<RecordField> fields = list_row_fields(row_type, state.context.catalog);
  state.size.count_expanded_columns(fields.size());
  ExpressionList values = lower_expressions(scope, expression.arguments);
  if (row_type.table_id != kNoObject) {
    for (const RecordField& field : fields) {
      const ResolvedExpression column{.type = {field.type_id, field.type_modifier},
                                      .location = expression.location};
      values.push_back(lower_column(scope, column, {node.relation, field.number}));
    }
  }
  ExpressionPtr record = build_record(state, std::move(values), fields, expression.type.id);
  Scope& owner = scope.get_ancestor(node.relation.levels_up);
  ScopeRelation& relation = owner.relations[node.relation.index];
  if (!relation.is_nullable) return record;
  if (relation.row_marker == nullptr) {
    relation.row_marker = make_row_marker(state.statement, *relation.relation);
  }
  return make_expression(ExpressionKind::kCase, expression.type.id,
                         {make_is_null(import_outer_value(scope, owner, relation.row_marker)),
                          make_constant({}, expression.type.id), record});
}

ExpressionPtr import_outer_value(Scope& scope, const Scope& owner, const ExpressionPtr& value) {
  if (&scope == &owner) return value;
  ExpressionPtr outer_value = import_outer_value(*scope.parent, owner, value);
  if (scope.subquery == nullptr) return outer_value;

  std::vector<SlotAssignment>& parameters = scope.subquery->parameters;
  for (const SlotAssignment& parameter : parameters) {
    if (are_expressions_equal(parameter.value, outer_value)) {
      return make_slot_like(parameter.slot, *outer_value);
    }
  }
  BoundStatement& statement = scope.state.statement;
  const bool is_column = outer_value->kind == ExpressionKind::kSlot;
  const Slot slot =
      statement.allocate_slot({.name = is_column ? statement.slots[outer_value->index].name : ""});
  parameters.push_back({slot, outer_value});
  return make_slot_like(slot, *outer_value);
}

Slot allocate_row_slots(BoundStatement& statement, const TableDefinition& table,
                        std::string_view alias) {
  const auto first_slot = static_cast<Slot>(statement.slots.size());
  for (const ColumnDefinition& column : table.columns) {
    statement.allocate_slot(
        {.name = fmt::format("{}.{}", alias.empty() ? table.name : alias, column.name),
         .table_oid = static_cast<std::uint32_t>(table.id),
         .column_number = column.number});
  }
  return first_slot;
}

}  // namespace holdfast::sql
