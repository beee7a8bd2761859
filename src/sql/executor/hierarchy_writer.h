#pragma once

#include <map>
#include <memory>

#include "sql/executor/table_writer.h"

namespace holdfast::sql {

// The part of a TableWriter that concerns other tables of its hierarchy: it passes rows to the
// writers of the descendants, and tests the bounds of the ancestors. Rows have the columns of the
// plan's own table, and keys start with make_member_prefix().
class HierarchyWriter {
 public:
  using PolicyCheck = TableWriter::PolicyCheck;

  HierarchyWriter(const WritePlan& plan, StatementRuntime& runtime,
                  ForeignKeyEnforcer* foreign_keys);

  // Throws 23514 unless `row` is within the partition bounds of the table.
  void check_partition_bounds(std::span<const Value> row);

  // These have the contracts of TableWriter's. An update moves a row to its new partition.
  void insert_row(std::span<Value> row, const PolicyCheck& check_policies);
  std::optional<TableWriter::Conflict> insert_row_unless_conflict(
      std::span<Value> row, std::span<const std::size_t> arbiter_indexes, ConflictUse use,
      const PolicyCheck& check_policies);
  void update_row(std::string_view key, std::span<const Value> old_row, std::span<Value> new_row,
                  std::span<const ColumnNumber> assigned_columns,
                  const PolicyCheck& check_policies);
  bool prepare_write(std::string_view key, std::span<const Value> old_row, std::span<Value> new_row,
                     std::span<const ColumnNumber> assigned_columns);
  void delete_row(std::string_view key, std::span<const Value> old_row);
  std::string decode_conflicting_row(const TableDefinition& table, const Entry& entry,
                                     std::span<Value> row);
  // Removes the prefix from `key`, and returns its table.
  const TableDefinition& find_row_table(std::string_view& key) const;
  void clear_values();

 private:
  struct Member {
    std::unique_ptr<TableWriter> writer;
    ColumnMap columns;
    Row old_row;
    Row new_row;
    bool is_update_prepared =
        false;  // Then `new_row` has what triggers assigned to further columns.

    [[nodiscard]] std::vector<ColumnNumber> map_assigned_columns(
        std::span<const ColumnNumber> numbers) const;
    // Returns a check that first copies `new_row` to `row`, which the policies read.
    [[nodiscard]] PolicyCheck map_policy_check(const PolicyCheck& check_policies,
                                               std::span<Value> row) const;
  };

  Member& open_member(ObjectId table_id);
  // Returns the id of the partition of `row` in `partitioning`, if there is one.
  std::optional<ObjectId> select_partition(const BoundPartitioning& partitioning,
                                           std::span<const Value> row);
  // Returns the stored partition of `row`, with that row in `new_row`. Throws 23514 if there is
  // none.
  Member& route_row(std::span<const Value> row);
  // Removes the prefix from `key`, and returns its member, with the whole row in `old_row`.
  Member& load_old_row(std::string_view& key, std::span<const Value> row);
  [[nodiscard]] std::size_t find_member_index(const TableDefinition& table,
                                              std::size_t root_index) const;

  const WritePlan& plan_;
  StatementRuntime& runtime_;
  ForeignKeyEnforcer* foreign_keys_;
  Evaluator evaluator_;
  std::map<ObjectId, Member> members_;
  Row key_values_;
  Row parent_row_;
};

}  // namespace holdfast::sql
