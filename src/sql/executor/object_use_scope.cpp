#include "sql/executor/object_use_scope.h"

namespace holdfast::sql {

void ObjectUseScope::add_object(TreeId id) {
  if (!added_ids_.insert(id).second) return;
  if (ids_.empty()) ids_.assign(previous_ids_.begin(), previous_ids_.end());
  ids_.push_back(id);
  context_.cursor_object_ids = ids_;
}

void ObjectUseScope::add_table(const TableDefinition& table) {
  add_object(table.id);
  add_object(make_write_mark(table.id));
  for (const IndexDefinition& index : table.indexes) add_object(index.tree_id);
}

void ObjectUseScope::add_written_tables(const WritePlan& plan) {
  if (!written_table_ids_.insert(plan.table->id).second) return;
  add_table(*plan.table);
  for (const auto& [id, member_plan] : plan.member_plans) add_written_tables(*member_plan);
  if (!plan.table->is_partitioned()) return;
  for (const auto& [id, partitioning] : plan.partitionings) add_table(*partitioning.table);
}

void ObjectUseScope::release_objects() {
  if (ids_.empty()) return;
  context_.cursor_object_ids = previous_ids_;
  ids_.clear();
  added_ids_.clear();
  written_table_ids_.clear();
}

}  // namespace holdfast::sql
