// INSERT, UPDATE, DELETE and MERGE.

#include <algorithm>

#include "common/check.h"
#include "sql/executor/erasure_batch.h"
#include "sql/executor/index_check.h"
#include "sql/executor/plan_executor.h"
#include "sql/executor/row_locking.h"
#include "sql/executor/table_writer.h"

namespace holdfast::sql {
namespace {

template <typename Node>
class WriteOperator : public NodeOperator<Node> {
 public:
  void finish_execution() override {
    writer_.clear_values();
    written_rows_.keys.clear();
  }
  // A statement that writes runs to its end in one step.
  void serialize_state(OperatorState& /*state*/) override { HOLDFAST_UNREACHABLE(); }

 protected:
  WriteOperator(const Node& node, PlanExecutor& executor)
      : NodeOperator<Node>(node, executor),
        input_(executor.build_operator(*node.input)),
        table_(*node.write_plan->table),
        writer_(node.write_plan, executor.get_runtime(), &executor.get_foreign_keys()),
        has_other_writer_(
            std::ranges::count_if(executor.get_plan().ctes, &CtePlan::is_data_modifying) >
            (executor.get_plan().command == CommandKind::kSelect ? 1 : 0)),
        can_repeat_rows_(has_other_writer_ ||
                         (!std::is_same_v<Node, InsertNode> &&
                          !std::holds_alternative<ScanNode>(node.input->operation))),
        written_rows_(executor.get_written_rows()) {
    written_rows_.has_writing_routine |=
        node.write_plan->may_change_rows_early || executor.get_plan().effects.calls_routine;
  }

  void list_assigned_columns(const std::vector<ColumnAssignment>& assignments) {
    for (const ColumnAssignment& assignment : assignments)
      assigned_columns_.push_back(assignment.column_number);
  }

  TableWriter::PolicyCheck make_policy_check(const ExpressionPtr& row_check) {
    if (!row_check) return {};
    return [this, &row_check] { this->evaluator_.evaluate_expression(*row_check); };
  }

  [[nodiscard]] std::span<Value> get_row(Slot row_slot) const {
    return {this->slots_ + row_slot, table_.columns.size()};
  }

  // Returns whether the statement has updated or deleted the locked row `key` since it was read.
  // Any expression may run a data-modifying CTE, so none is evaluated between this and the write.
  bool is_row_written(std::string_view key) {
    if (!written_rows_.has_writing_routine) return can_repeat_rows_ && writer_.is_row_written(key);
    const bool is_written = writer_.is_row_written(key);
    if (!is_written && !can_repeat_rows_) return false;
    const TreeId tree_id = writer_.find_row_table(key).tree_id;
    const bool is_new = written_rows_.keys.emplace(tree_id, key).second;
    if (is_new && is_written) throw_row_changed_by_routine();
    if (is_new) this->runtime_.charge_memory(key.size() + 2 * sizeof(std::string));
    return is_written;
  }

  // Precondition: TableWriter::prepare_write() has accepted `row`. Returns true.
  bool insert_row(std::span<Value> row, const ExpressionPtr& row_check) {
    writer_.insert_row(row, make_policy_check(row_check));
    return true;
  }

  // Returns false under the conditions of update_row().
  bool delete_row(std::string_view key, Slot old_row_slot, ErasureBatch* erasures = nullptr) {
    if (is_row_written(key) || !writer_.prepare_write(key, get_row(old_row_slot), {})) return false;
    writer_.delete_row(key, get_row(old_row_slot), erasures);
    return true;
  }

  // Returns false, and writes nothing, if is_row_written(key) or a trigger cancels the update.
  bool update_row(std::string_view key, Slot old_row_slot, Slot new_row_slot,
                  const std::vector<ColumnAssignment>& assignments,
                  std::span<const ColumnNumber> changed_columns, const ExpressionPtr& row_check) {
    const std::span<Value> new_row = get_row(new_row_slot);
    std::ranges::copy(get_row(old_row_slot), new_row.begin());
    for (const ColumnAssignment& assignment : assignments) {
      new_row[get_column_index(assignment.column_number)] =
          this->evaluator_.evaluate_expression(*assignment.value);
    }
    if (is_row_written(key)) {
      writer_.complete_update(get_row(old_row_slot), new_row,
                              changed_columns);  // As PostgreSQL does.
      return false;
    }
    if (!writer_.prepare_write(key, get_row(old_row_slot), new_row, assigned_columns_))
      return false;
    writer_.update_row(key, get_row(old_row_slot), new_row, changed_columns,
                       make_policy_check(row_check));
    return true;
  }

  Operator& input_;
  const TableDefinition& table_;
  TableWriter writer_;
  std::vector<ColumnNumber> assigned_columns_;

  const bool has_other_writer_;
  const bool can_repeat_rows_;
  WrittenRows& written_rows_;
};

// Fires the INSTEAD OF triggers of a view.
class ViewWriteOperator final : public NodeOperator<InsertNode> {
 public:
  ViewWriteOperator(const InsertNode& node, PlanExecutor& executor)
      : NodeOperator(node, executor),
        input_(executor.build_operator(*node.input)),
        triggers_(executor.get_foreign_keys().get_triggers()) {
    executor.get_written_rows().has_writing_routine = true;
  }

  void start_rows() override {
    triggers_.start_statement(node_.write_plan, *node_.replaced_event, node_.assigned_columns);
    input_.start_rows();
  }

  void serialize_state(OperatorState& /*state*/) override { HOLDFAST_UNREACHABLE(); }

  bool read_next() override {
    const std::span<Value> row(slots_ + node_.new_row_slot, node_.values.size());
    while (input_.read_next()) {
      Row old_row;
      for (const ExpressionPtr& value : node_.old_values)
        old_row.push_back(evaluator_.evaluate_expression(*value));
      for (std::size_t index = 0; index < row.size(); ++index)
        evaluator_.assign_value(row[index], *node_.values[index]);
      if (triggers_.fire_before_row(
              node_.write_plan, old_row,
              node_.replaced_event == TriggerEvent::kDelete ? std::span<Value>() : row))
        return true;
    }
    return false;
  }

 private:
  Operator& input_;
  TriggerQueue& triggers_;
};

class InsertOperator final : public WriteOperator<InsertNode> {
 public:
  InsertOperator(const InsertNode& node, PlanExecutor& executor) : WriteOperator(node, executor) {
    if (node.on_conflict) list_assigned_columns(node.on_conflict->assignments);
    // As in PostgreSQL, DO UPDATE computes generated columns whichever it assigns, but tests no
    // domain of a value that it keeps.
    changed_columns_ = assigned_columns_;
    for (const ColumnDefinition& column : table_.columns) {
      if (column.domain_id == kNoObject) changed_columns_.push_back(column.number);
    }
  }

  void start_rows() override {
    writer_.start_statement(TriggerEvent::kInsert);
    if (node_.on_conflict && node_.on_conflict->is_update)
      writer_.start_statement(TriggerEvent::kUpdate, assigned_columns_);
    input_.start_rows();
  }

  bool read_next() override {
    const std::span<Value> row = get_row(node_.new_row_slot);
    while (input_.read_next()) {
      for (std::size_t index = 0; index < row.size(); ++index) {
        evaluator_.assign_value(row[index], *node_.values[index]);
      }
      if (!writer_.prepare_write({}, {}, row)) continue;
      if (!node_.on_conflict) return insert_row(row, node_.row_check);
      if (insert_or_resolve_conflict(row, *node_.on_conflict)) return true;
    }
    return false;
  }

 private:
  [[nodiscard]] ConflictUse get_conflict_use(const ConflictAction& action) const {
    return action.is_update || runtime_.get_concurrency_mode() == ConcurrencyMode::kTwoPhaseLocking
               ? ConflictUse::kLock
               : ConflictUse::kTest;
  }

  // Returns whether a row was written.
  bool insert_or_resolve_conflict(std::span<Value> row, const ConflictAction& action) {
    while (const std::optional<TableWriter::Conflict> conflict = writer_.insert_row_unless_conflict(
               row, action.arbiter_indexes, get_conflict_use(action),
               make_policy_check(node_.row_check))) {
      if (needs_entry_lock(*conflict, action)) {
        if (runtime_.get_access().get_reader().lock_key_if_present(conflict->tree_id,
                                                                   conflict->entry_key))
          return false;
        continue;
      }
      const std::optional<Entry> existing_row = lock_conflicting_row(*conflict, action);
      if (!existing_row) continue;
      if (existing_row->is_newer_than_snapshot &&
          runtime_.get_concurrency_mode() == ConcurrencyMode::kTransactionSnapshot) {
        throw_concurrent_row_change(false);
      }
      return action.is_update && update_conflicting_row(*conflict, *existing_row, row, action);
    }
    return true;
  }

  // A row's lock does not preserve its entry in a partial or an expression index, so a serializable
  // DO NOTHING locks that instead. Locking both would deadlock with a lookup by one of the keys.
  [[nodiscard]] bool needs_entry_lock(const TableWriter::Conflict& conflict,
                                      const ConflictAction& action) const {
    return !action.is_update && conflict.tree_id != conflict.table->tree_id &&
           runtime_.get_concurrency_mode() == ConcurrencyMode::kTwoPhaseLocking &&
           !std::ranges::find(conflict.table->indexes, conflict.tree_id, &IndexDefinition::tree_id)
                ->can_be_referenced();
  }

  // Returns nothing if the conflict has disappeared in the meantime.
  std::optional<Entry> lock_conflicting_row(const TableWriter::Conflict& conflict,
                                            const ConflictAction& action) {
    DataAccess& access = runtime_.get_access();
    const bool is_secondary = conflict.tree_id != conflict.table->tree_id;
    const auto has_entry = [&] {
      const std::optional<Entry> entry =
          access.get_reader().read_entry(conflict.tree_id, conflict.entry_key, ReadMode::kCurrent);
      // The key of an exclusion constraint's entry includes that of its row.
      return entry && (entry->value.empty() || entry->value == conflict.row_key);
    };
    if (action.is_update) {
      access.get_locks().lock_key(conflict.table->tree_id, conflict.row_key, action.lock_mode);
    } else if (runtime_.get_concurrency_mode() == ConcurrencyMode::kTwoPhaseLocking) {
      // DO NOTHING depends on the conflict, which only two-phase locking must preserve.
      access.get_reader().lock_key_if_present(conflict.table->tree_id, conflict.row_key);
    }
    if (is_secondary && !has_entry()) return std::nullopt;
    const std::uint64_t wait_count = access.get_locks().get_lock_wait_count();
    const std::optional<Entry> row = access.get_reader().read_conflict(
        conflict.table->tree_id, conflict.row_key, get_conflict_use(action));
    // The writer of the row may have removed the entry during the wait.
    if (access.get_locks().get_lock_wait_count() != wait_count) return std::nullopt;
    if (!row && is_secondary &&
        !access.get_reader().has_changed_since_snapshot(conflict.table->tree_id,
                                                        conflict.row_key)) {
      throw_index_corrupted(
          *conflict.table,
          *std::ranges::find(conflict.table->indexes, conflict.tree_id, &IndexDefinition::tree_id),
          "An entry refers to a row that does not exist.");
    }
    return row;
  }

  bool update_conflicting_row(const TableWriter::Conflict& conflict, const Entry& existing_row,
                              std::span<const Value> proposed_row, const ConflictAction& action) {
    if (existing_row.is_from_current_command) {
      throw SqlException(
          {.sqlstate = sqlstate::kCardinalityViolation,
           .message = "ON CONFLICT DO UPDATE command cannot affect row a second time",
           .hint = "Ensure that no rows proposed for insertion within the same command have "
                   "duplicate constrained values."});
    }
    const std::string key =
        writer_.decode_conflicting_row(conflict, existing_row, get_row(action.existing_row_slot));
    std::ranges::copy(proposed_row, get_row(action.excluded_row_slot).begin());
    if (!evaluator_.test_condition(action.condition)) return false;
    if (action.existing_row_check) evaluator_.evaluate_expression(*action.existing_row_check);
    return update_row(key, action.existing_row_slot, node_.new_row_slot, action.assignments,
                      changed_columns_, action.row_check);
  }

  std::vector<ColumnNumber> changed_columns_;
};

class UpdateOperator final : public WriteOperator<UpdateNode> {
 public:
  UpdateOperator(const UpdateNode& node, PlanExecutor& executor) : WriteOperator(node, executor) {
    list_assigned_columns(node.assignments);
  }

  void start_rows() override {
    writer_.start_statement(TriggerEvent::kUpdate, assigned_columns_);
    input_.start_rows();
  }

  bool read_next() override {
    while (input_.read_next()) {
      const std::string_view key = slots_[node_.key_slot].get_string();
      if (update_row(key, node_.old_row_slot, node_.new_row_slot, node_.assignments,
                     assigned_columns_, node_.row_check))
        return true;
    }
    return false;
  }
};

class DeleteOperator final : public WriteOperator<DeleteNode> {
 public:
  DeleteOperator(const DeleteNode& node, PlanExecutor& executor) : WriteOperator(node, executor) {}

  void start_rows() override {
    row_count_ = 0;
    erasures_.reset();
    writer_.start_statement(TriggerEvent::kDelete);
    input_.start_rows();
  }

  bool read_next() override {
    while (input_.read_next()) {
      if (++row_count_ == kMinBatchedRowCount && can_defer_erasures())
        erasures_ = std::make_unique<ErasureBatch>(runtime_);
      const std::string_view key = slots_[node_.key_slot].get_string();
      if (delete_row(key, node_.old_row_slot, erasures_.get())) return true;
    }
    if (erasures_) erasures_->erase_entries();
    return false;
  }

  void finish_execution() override {
    if (const std::unique_ptr<ErasureBatch> erasures = std::move(erasures_)) erasures->clear();
    WriteOperator::finish_execution();
  }

 private:
  static constexpr std::size_t kMinBatchedRowCount = 1024;

  // See ErasureBatch. Besides, a foreign key check locks the referenced index entry before its row,
  // and would deadlock with this statement.
  [[nodiscard]] bool can_defer_erasures() const {
    const StatementPlan& plan = executor_.get_plan();
    return !has_other_writer_ && !written_rows_.has_writing_routine &&
           !plan.effects.uses_shared_state && !node_.write_plan->has_triggers &&
           plan.command == CommandKind::kDelete &&
           node_.write_plan->referencing_foreign_keys.empty() &&
           std::ranges::none_of(table_.indexes, &IndexDefinition::has_exclusion);
  }

  std::size_t row_count_ = 0;
  std::unique_ptr<ErasureBatch> erasures_;
};

class MergeOperator final : public WriteOperator<MergeNode> {
 public:
  MergeOperator(const MergeNode& node, PlanExecutor& executor) : WriteOperator(node, executor) {
    for (const MergeAction& action : node.actions) {
      if (action.event == TriggerEvent::kUpdate) list_assigned_columns(action.assignments);
    }
  }

  void start_rows() override {
    using enum TriggerEvent;
    for (const std::optional<TriggerEvent> event : {kInsert, kUpdate, kDelete}) {
      if (std::ranges::count(node_.actions, event, &MergeAction::event) > 0)
        writer_.start_statement(*event, assigned_columns_);
    }
    input_.start_rows();
  }

  bool read_next() override {
    while (input_.read_next()) {
      if (const MergeAction* action = select_action(); action != nullptr && run_action(*action))
        return true;
    }
    return false;
  }

 private:
  // Returns nullptr if no clause applies, or DO NOTHING does.
  const MergeAction* find_action(bool is_matched) {
    for (const MergeAction& action : node_.actions) {
      if (action.is_matched == is_matched && evaluator_.test_condition(action.condition))
        return action.event ? &action : nullptr;
    }
    return nullptr;
  }

  // Locks the row that the result writes. If another transaction has changed that row, the latest
  // version selects the action, and it may no longer match.
  const MergeAction* select_action() {
    const Value key = evaluator_.evaluate_expression(*node_.key);
    if (key.is_null()) return find_action(/*is_matched=*/false);
    key_ = key.get_string();
    const std::span<Value> row = get_row(node_.old_row_slot);
    for (std::size_t index = 0; index < row.size(); ++index)
      evaluator_.assign_value(row[index], *node_.joined_values[index]);
    const MergeAction* action = find_action(/*is_matched=*/true);
    if (action == nullptr) return nullptr;

    std::string_view row_key = key_;
    const TableDefinition& table = writer_.find_row_table(row_key);
    if (has_later_own_write(table, row_key, runtime_) && is_row_written(key_)) {
      throw SqlException(
          {.sqlstate = sqlstate::kCardinalityViolation,
           .message = "MERGE command cannot affect row a second time",
           .hint = "Ensure that not more than one source row matches any one target row."});
    }
    TableWriter::Conflict match{
        .row_key = std::string(row_key), .tree_id = table.tree_id, .table = &table};
    const RowLock lock{action->event == TriggerEvent::kDelete ? LockMode::kForUpdate
                                                              : LockMode::kForNoKeyUpdate};
    const std::optional<Entry> latest = lock_latest_row(table, match.row_key, lock, runtime_);
    if (!latest) return find_action(/*is_matched=*/false);
    if (!latest->is_newer_than_snapshot ||
        runtime_.get_concurrency_mode() == ConcurrencyMode::kTwoPhaseLocking)
      return action;
    key_ = writer_.decode_conflicting_row(match, *latest, row);
    return find_action(evaluator_.test_condition(node_.recheck));
  }

  // Returns false if a trigger cancels the write.
  bool run_action(const MergeAction& action) {
    if (action.old_row_check) evaluator_.evaluate_expression(*action.old_row_check);
    if (action.event == TriggerEvent::kUpdate) {
      return update_row(key_, node_.old_row_slot, node_.new_row_slot, action.assignments,
                        assigned_columns_, action.row_check);
    }
    if (action.event == TriggerEvent::kDelete) return delete_row(key_, node_.old_row_slot);
    const std::span<Value> row = get_row(node_.new_row_slot);
    for (const ColumnAssignment& assignment : action.assignments)
      evaluator_.assign_value(row[get_column_index(assignment.column_number)], *assignment.value);
    return writer_.prepare_write({}, {}, row) && insert_row(row, action.row_check);
  }

  std::string key_;  // Of the matched row.
};

}  // namespace

OperatorPtr make_operator(const MergeNode& node, PlanExecutor& executor) {
  return std::make_unique<MergeOperator>(node, executor);
}
OperatorPtr make_operator(const InsertNode& node, PlanExecutor& executor) {
  if (node.replaced_event) return std::make_unique<ViewWriteOperator>(node, executor);
  return std::make_unique<InsertOperator>(node, executor);
}

OperatorPtr make_operator(const UpdateNode& node, PlanExecutor& executor) {
  return std::make_unique<UpdateOperator>(node, executor);
}

OperatorPtr make_operator(const DeleteNode& node, PlanExecutor& executor) {
  return std::make_unique<DeleteOperator>(node, executor);
}

}  // namespace holdfast::sql
