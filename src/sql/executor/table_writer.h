#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "sql/binder/expression_analysis.h"
#include "sql/binder/table_expressions.h"
#include "sql/distribution/remote_operation.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/row_format.h"

namespace holdfast::sql {

class ErasureBatch;
class ForeignKeyEnforcer;
class HierarchyWriter;
class RowLogger;
class TriggerQueue;

// Writes the rows of one table, maintains its indexes and enforces its constraints.
//
// A row has one value for each element of TableDefinition::columns, with the column's type and
// modifier. The caller holds the table lock and has checked ExecutionContext::is_read_only. No
// argument may point into an Entry. Violations throw 23502, 23505, 23514 and 23P01. Under a
// transaction snapshot, the insertion of a key that another transaction has freed since throws
// 40001.
//
// Usage:
//   StatementRuntime runtime(context);
//   ForeignKeyEnforcer foreign_keys(runtime);
//   TableWriter writer(bind_write_plan(table, binding), runtime, &foreign_keys);
//   writer.insert_row(row);
//   foreign_keys.finish_statement();
class TableWriter {
 public:
  // The row that prevents an insertion.
  struct Conflict {
    std::string row_key;
    TreeId tree_id;  // Of the unique index.
    std::string entry_key;
    const TableDefinition* table = nullptr;  // The table or its partition.
  };

  // Throws unless the policies admit the new row, which by then has its final values. It precedes
  // every constraint, whose error could reveal a hidden row. May be null.
  using PolicyCheck = std::function<void()>;

  // A row's entry in one of the table's trees.
  struct IndexEntry {
    bool is_present = false;  // False if the predicate of a partial index excludes the row.
    bool is_unique = false;
    std::string key;
    std::string value;
    std::vector<std::string> token_keys;  // The entries of an inverted index, which has no other.
    bool is_unchanged = false;            // By an update. The other fields are then not set.
  };

  // Without `foreign_keys`, as in a table rewrite, foreign keys are not enforced and no trigger
  // fires.
  TableWriter(WritePlanPtr plan, StatementRuntime& runtime, ForeignKeyEnforcer* foreign_keys);
  ~TableWriter();

  [[nodiscard]] const TableDefinition& get_table() const { return *plan_->table; }
  [[nodiscard]] const RowFormat& get_row_format() const { return format_; }

  Value evaluate_default(ColumnNumber column_number);
  // Tests NOT NULL and CHECK, after it has computed the generated columns that depend on
  // `assigned_columns`. Each update does this.
  void complete_update(std::span<const Value> old_row, std::span<Value> new_row,
                       std::span<const ColumnNumber> assigned_columns,
                       const PolicyCheck& check_policies = {});

  // Fires the BEFORE STATEMENT triggers.
  void start_statement(TriggerEvent event, std::span<const ColumnNumber> assigned_columns = {});
  // Precedes each write, and fires the BEFORE ROW triggers, which may change `new_row`. A row that
  // the write lacks is empty. Returns false if the write is cancelled. Throws 27000 if a trigger
  // has written the row `key`.
  [[nodiscard]] bool prepare_write(std::string_view key, std::span<const Value> old_row,
                                   std::span<Value> new_row,
                                   std::span<const ColumnNumber> assigned_columns = {}) {
    return triggers_ == nullptr || fire_before_triggers(key, old_row, new_row, assigned_columns);
  }
  // Returns whether the statement or a routine that it calls has updated or deleted the locked row
  // `key`.
  [[nodiscard]] bool is_row_written(std::string_view key) const;

  void insert_row(std::span<Value> row, const PolicyCheck& check_policies = {});
  // Inserts a row that insert_row() has completed and given `key` on another pair.
  void insert_completed_row(std::string_view key, std::span<const Value> row);
  // Like insert_row, but if the row conflicts in one of `arbiter_indexes`, which are indexes of
  // TableDefinition::indexes, it leaves no entry and returns the other row, which it does not lock.
  std::optional<Conflict> insert_row_unless_conflict(std::span<Value> row,
                                                     std::span<const std::size_t> arbiter_indexes,
                                                     ConflictUse use,
                                                     const PolicyCheck& check_policies);
  // Precondition of these three: the row `key` is locked, and `old_row` is its latest version. They
  // throw 27000 if a routine that they call has written that row.
  void update_row(std::string_view key, std::span<const Value> old_row, std::span<Value> new_row,
                  std::span<const ColumnNumber> assigned_columns,
                  const PolicyCheck& check_policies = {});
  // Stores a row that update_row() has completed and checked on another pair.
  void update_completed_row(std::string_view key, std::span<const Value> old_row,
                            std::span<const Value> new_row);
  // `erasures`, unless null, receives the entries in secondary indexes.
  void delete_row(std::string_view key, std::span<const Value> old_row,
                  ErasureBatch* erasures = nullptr);

  // Returns the table that stores the row `key`, and shortens `key` to the key in that table.
  const TableDefinition& find_row_table(std::string_view& key) const;
  // `entry` is the row of `conflict`. Returns its key for update_row().
  std::string decode_conflicting_row(const Conflict& conflict, const Entry& entry,
                                     std::span<Value> row);

  // For CREATE INDEX. `index` is the position of a secondary index in TableDefinition::indexes.

  // Visits the entries of the stored row `key`, and any reverse entry.
  void visit_index_entries(std::size_t index, std::string_view key, std::span<const Value> row,
                           absl::FunctionRef<void(KeyValue)> visit);
  // For an inverted index: see visit_token_prefixes().
  void visit_index_tokens(std::size_t index, std::string_view key, std::span<const Value> row,
                          absl::FunctionRef<void(std::string_view)> visit);
  // Inserts such an entry. A duplicate throws 23505 "could not create unique index".
  void insert_index_entry(std::size_t index, std::string_view entry_key,
                          std::string_view entry_value);

  // Drops the values of the finished statement.
  void clear_values();

 private:
  bool fire_before_triggers(std::string_view key, std::span<const Value> old_row,
                            std::span<Value> new_row,
                            std::span<const ColumnNumber> assigned_columns);
  // `key` is that of `old_row`, if there is one.
  void queue_after_triggers(std::string_view key, std::span<const Value> old_row,
                            std::span<const Value> new_row);
  void complete_row(std::span<Value> row, const PolicyCheck& check_policies);
  // Fills `old_entries_`. No expression is evaluated between this and the write of the row `key`.
  void encode_old_entries(std::string_view key, std::span<const Value> old_row, bool is_update);
  void insert_new_entries(std::span<const Value> row);
  // Returns the change that leads from the row `old_key` to that of `new_entries_`.
  [[nodiscard]] RowChange describe_change(std::optional<std::string_view> old_key) const;
  void check_constraints(std::span<const Value> row);
  // Fills `new_entries_`. `key` is the row's current key, or empty for a new row.
  void encode_new_entries(std::span<const Value> row, std::string_view key = {},
                          std::span<const Value> old_row = {});
  bool is_row_indexed(const BoundIndex& index);
  void encode_index_entry(std::size_t index, std::string_view row_key, std::span<const Value> row,
                          IndexEntry& entry);
  void encode_index_keys(std::size_t index, std::string_view row_key, std::span<const Value> row,
                         IndexEntry& entry);
  void find_old_entry(std::size_t index, std::string_view row_key, std::span<const Value> row,
                      IndexEntry& entry);
  // For the write that leads from `old_entries_` to `new_entries_`. The key of a row that the write
  // lacks is absent.
  void write_reverse_entries(std::optional<std::string_view> old_key,
                             std::optional<std::string_view> new_key);
  void evaluate_keys(const BoundIndex& index, std::span<const Value> row);
  void load_row_if_needed(std::span<const Value> row);
  [[nodiscard]] bool try_insert_entry(std::size_t tree_index, ConflictUse use = ConflictUse::kLock);
  void insert_new_entry(std::size_t tree_index, std::span<const Value> row);
  void insert_excluding_entry(const IndexDefinition& index, const IndexEntry& entry);
  void replace_tokens(std::size_t tree_index, std::span<const std::string> old_keys,
                      std::span<const std::string> new_keys);
  std::optional<Conflict> find_conflict(std::span<const std::size_t> arbiter_indexes,
                                        ConflictUse use);
  [[nodiscard]] bool insert_arbiter_entries(std::span<const std::size_t> arbiter_indexes);
  [[nodiscard]] std::size_t get_tree_index(std::size_t index) const {
    return format_.has_primary_key() ? index : index + 1;
  }
  [[nodiscard]] std::size_t get_index_of_tree(std::size_t tree_index) const {
    return format_.has_primary_key() ? tree_index : tree_index - 1;
  }
  [[nodiscard]] std::string describe_index_key(std::size_t index, std::span<const Value> row);

  WritePlanPtr plan_;
  StatementRuntime& runtime_;
  ForeignKeyEnforcer* foreign_keys_;  // Null if there is nothing to enforce.
  TriggerQueue* triggers_;            // Null if there are none.
  RowFormat format_;
  Evaluator evaluator_;
  std::vector<std::size_t> not_null_column_indexes_;
  std::vector<SlotSet> generation_inputs_;  // Parallel to WritePlan::generations.
  bool has_index_expressions_ = false;
  std::vector<bool>
      can_entry_change_;  // Parallel to WritePlan::indexes. See stored_index_entries.h.
  std::vector<std::size_t> reversed_tree_indexes_;  // Of the indexes with reverse entries.
  bool calls_routine_ = false;  // Between the caller's read of a row and its write.
  // These three are indexed by tree index: the table's tree is 0, and the secondary indexes follow.
  std::vector<TreeId> tree_ids_;
  std::vector<IndexEntry> new_entries_;
  std::vector<IndexEntry> old_entries_;
  Row key_values_;
  std::unique_ptr<RowLogger> logger_;           // Null unless the table is published.
  std::unique_ptr<HierarchyWriter> hierarchy_;  // Null unless other tables are involved.
  bool has_members_ = plan_->table->is_partitioned() || !plan_->member_plans.empty();
};

}  // namespace holdfast::sql
