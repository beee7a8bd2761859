#include "sql/executor/hierarchy_writer.h"

#include <fmt/format.h>

#include "sql/executor/constraint_errors.h"
#include "sql/executor/row_locking.h"
#include "sql/executor/trigger_queue.h"
#include "txn/row_tracker.h"

namespace holdfast::sql {
namespace {

std::size_t get_max_slot_count(const WritePlan& plan) {
  std::size_t slot_count = 0;
  for (const auto& [id, partitioning] : plan.partitionings)
    slot_count = std::max<std::size_t>(slot_count, partitioning.slot_count);
  return slot_count;
}

}  // namespace

HierarchyWriter::HierarchyWriter(const WritePlan& plan, StatementRuntime& runtime,
                                 ForeignKeyEnforcer* foreign_keys)
    : plan_(plan),
      runtime_(runtime),
      foreign_keys_(foreign_keys),
      evaluator_(runtime, get_max_slot_count(plan)) {}

void HierarchyWriter::check_partition_bounds(std::span<const Value> row) {
  for (const TableDefinition* table = plan_.table.get(); table->is_partition;) {
    const BoundPartitioning& parent = plan_.partitionings.at(table->parent_ids.front());
    if (select_partition(parent, row) != table->id) {
      throw_table_error(
          *plan_.table,
          {.sqlstate = sqlstate::kCheckViolation,
           .message = fmt::format("new row for relation \"{}\" violates partition constraint",
                                  plan_.table->name),
           .detail = describe_failing_row(*plan_.table, row, runtime_.get_context())});
    }
    table = parent.table.get();
  }
}

std::vector<ColumnNumber> HierarchyWriter::Member::map_assigned_columns(
    std::span<const ColumnNumber> numbers) const {
  std::vector<ColumnNumber> mapped_numbers;
  for (const ColumnNumber number : numbers) {
    if (const ColumnNumber mapped_number = columns[get_column_index(number)])
      mapped_numbers.push_back(mapped_number);
  }
  return mapped_numbers;
}

TableWriter::PolicyCheck HierarchyWriter::Member::map_policy_check(
    const PolicyCheck& check_policies, std::span<Value> row) const {
  if (!check_policies) return {};
  return [this, &check_policies, row] {
    copy_to_source(columns, row, new_row);
    check_policies();
  };
}

bool HierarchyWriter::prepare_write(std::string_view key, std::span<const Value> old_row,
                                    std::span<Value> new_row,
                                    std::span<const ColumnNumber> assigned_columns) {
  if (old_row.empty()) {
    Member& member = route_row(new_row);
    if (!member.writer->prepare_write({}, {}, member.new_row)) return false;
    copy_to_source(member.columns, new_row, member.new_row);
    if (&route_row(new_row) != &member)
      throw_unsupported("moving a row to another partition in a BEFORE INSERT trigger");
    return true;
  }
  Member& member = load_old_row(key, old_row);
  if (new_row.empty()) return member.writer->prepare_write(key, member.old_row, {});
  member.new_row.assign(member.old_row.begin(), member.old_row.end());
  copy_to_target(member.columns, new_row, member.new_row);
  member.is_update_prepared = member.writer->prepare_write(
      key, member.old_row, member.new_row, member.map_assigned_columns(assigned_columns));
  copy_to_source(member.columns, new_row, member.new_row);
  return member.is_update_prepared;
}

void HierarchyWriter::insert_row(std::span<Value> row, const PolicyCheck& check_policies) {
  Member& member = route_row(row);
  member.writer->insert_row(member.new_row, member.map_policy_check(check_policies, row));
  copy_to_source(member.columns, row, member.new_row);
}

std::optional<TableWriter::Conflict> HierarchyWriter::insert_row_unless_conflict(
    std::span<Value> row, std::span<const std::size_t> arbiter_indexes, ConflictUse use,
    const PolicyCheck& check_policies) {
  Member& member = route_row(row);
  const TableDefinition& table = member.writer->get_table();
  std::vector<std::size_t> member_indexes;
  for (const std::size_t index : arbiter_indexes)
    member_indexes.push_back(find_member_index(table, index));
  for (std::size_t index = 0; arbiter_indexes.empty() && index < table.indexes.size(); ++index) {
    const IndexDefinition& definition = table.indexes[index];
    if ((definition.is_unique || definition.has_exclusion()) && !definition.is_deferrable)
      member_indexes.push_back(index);
  }
  auto conflict = member.writer->insert_row_unless_conflict(
      member.new_row, member_indexes, use, member.map_policy_check(check_policies, row));
  copy_to_source(member.columns, row, member.new_row);
  return conflict;
}

void HierarchyWriter::update_row(std::string_view key, std::span<const Value> old_row,
                                 std::span<Value> new_row,
                                 std::span<const ColumnNumber> assigned_columns,
                                 const PolicyCheck& check_policies) {
  Member& member = load_old_row(key, old_row);
  const TableDefinition& table = member.writer->get_table();
  if (!std::exchange(member.is_update_prepared, false)) member.new_row = member.old_row;
  if (plan_.table->is_partitioned() && &route_row(new_row) != &member) {
    if (!plan_.member_plans.at(table.id)->referencing_foreign_keys.empty()) {
      throw_unsupported("moving a row between partitions that a foreign key references");
    }
    runtime_.get_access().get_locks().lock_key(table.tree_id, key, LockMode::kForUpdate);
    constexpr std::string_view kCancelledMove = "a trigger that cancels a move between partitions";
    if (!member.writer->prepare_write(key, member.old_row, {})) throw_unsupported(kCancelledMove);
    member.writer->delete_row(key, member.old_row);
    RowTracker::mark_move(runtime_.get_access(), table.tree_id, key, kOtherPartitionKey);
    if (plan_.has_triggers && !prepare_write({}, {}, new_row, {}))
      throw_unsupported(kCancelledMove);
    return insert_row(new_row, check_policies);
  }
  copy_to_target(member.columns, new_row, member.new_row);
  member.writer->update_row(key, member.old_row, member.new_row,
                            member.map_assigned_columns(assigned_columns),
                            member.map_policy_check(check_policies, new_row));
  copy_to_source(member.columns, new_row, member.new_row);
}

void HierarchyWriter::delete_row(std::string_view key, std::span<const Value> old_row) {
  Member& member = load_old_row(key, old_row);
  member.writer->delete_row(key, member.old_row);
}

std::string HierarchyWriter::decode_conflicting_row(const TableDefinition& table,
                                                    const Entry& entry, std::span<Value> row) {
  Member& member = open_member(table.id);
  member.writer->get_row_format().decode_row(entry.key, entry.value, member.old_row);
  copy_to_source(member.columns, row, member.old_row);
  return make_member_prefix(table.id).append(entry.key);
}

const TableDefinition& HierarchyWriter::find_row_table(std::string_view& key) const {
  return *plan_.member_plans.at(consume_member_prefix(key))->table;
}

void HierarchyWriter::clear_values() {
  evaluator_.clear_values();
  key_values_.clear();
  parent_row_.clear();
  for (auto& [id, member] : members_) {
    if (member.new_row.empty()) continue;
    member.writer->clear_values();
    member.old_row.clear();
    member.new_row.clear();
  }
}

HierarchyWriter::Member& HierarchyWriter::open_member(ObjectId table_id) {
  Member& member = members_[table_id];
  if (!member.writer) {
    const WritePlanPtr& plan = plan_.member_plans.at(table_id);
    member = {std::make_unique<TableWriter>(plan, runtime_, foreign_keys_),
              map_columns(*plan_.table, *plan->table)};
  }
  member.old_row.resize(member.writer->get_table().columns.size());
  member.new_row.resize(member.old_row.size());
  return member;
}

std::optional<ObjectId> HierarchyWriter::select_partition(const BoundPartitioning& partitioning,
                                                          std::span<const Value> row) {
  parent_row_.resize(partitioning.table->columns.size());
  copy_to_target(partitioning.columns, row, parent_row_);
  evaluator_.load_table_row(parent_row_);
  key_values_.clear();
  for (const ExpressionPtr& key : partitioning.keys)
    key_values_.push_back(evaluator_.evaluate_expression(*key));
  const std::optional<std::size_t> index = partitioning.selector.select_partition(key_values_);
  return index ? std::optional(partitioning.table->children[*index].id) : std::nullopt;
}

HierarchyWriter::Member& HierarchyWriter::route_row(std::span<const Value> row) {
  check_partition_bounds(row);
  ObjectId table_id = plan_.table->id;
  while (!plan_.member_plans.contains(table_id)) {
    const BoundPartitioning& partitioning = plan_.partitionings.at(table_id);
    const std::optional<ObjectId> child_id = select_partition(partitioning, row);
    if (!child_id) {
      const TableDefinition& table = *partitioning.table;
      const std::string key = describe_index_values(table, {.keys = table.partition_keys},
                                                    key_values_, runtime_.get_context());
      throw_table_error(table, {.sqlstate = sqlstate::kCheckViolation,
                                .message = fmt::format(
                                    "no partition of relation \"{}\" found for row", table.name),
                                .detail = key + " is outside the bounds of all partitions."});
    }
    table_id = *child_id;
  }
  Member& member = open_member(table_id);
  copy_to_target(member.columns, row, member.new_row);
  return member;
}

HierarchyWriter::Member& HierarchyWriter::load_old_row(std::string_view& key,
                                                       std::span<const Value> row) {
  Member& member = open_member(consume_member_prefix(key));
  copy_to_target(member.columns, row, member.old_row);
  if (plan_.table->is_partitioned()) return member;
  // A table that inherits can have further columns.
  const std::optional<Entry> entry = runtime_.get_access().get_reader().read_entry(
      member.writer->get_table().tree_id, key, ReadMode::kCurrent);
  if (!entry) throw_row_changed_by_routine();
  member.writer->get_row_format().decode_row(key, entry->value, member.old_row);
  return member;
}

// Returns the position in `table` of the index that belongs to the one at `root_index` of the
// plan's table.
std::size_t HierarchyWriter::find_member_index(const TableDefinition& table,
                                               std::size_t root_index) const {
  if (table.id == plan_.table->id) return root_index;
  const TableDefinition& parent = *plan_.partitionings.at(table.parent_ids.front()).table;
  const ObjectId parent_index_id = parent.indexes[find_member_index(parent, root_index)].id;
  return static_cast<std::size_t>(find_attached_index(table, parent_index_id) -
                                  table.indexes.data());
}

}  // namespace holdfast::sql
