#include "sql/executor/plan_executor.h"

namespace holdfast::sql {
namespace {

class RecursiveUnionOperator final : public NodeOperator<RecursiveUnionNode> {
 public:
  RecursiveUnionOperator(const RecursiveUnionNode& node, PlanExecutor& executor)
      : NodeOperator(node, executor),
        initial_(executor.build_operator(*node.initial.plan)),
        recursive_(executor.build_operator(*node.recursive.plan)),
        step_rows_(runtime_),
        seen_keys_(runtime_) {
    for (const TypedSlot& slot : node.slots) output_slots_.push_back(slot.slot);
  }

  void start_rows() override {
    finish_execution();
    is_in_initial_step_ = true;
    initial_.start_rows();
  }

  bool read_next() override {
    while (true) {
      if ((is_in_initial_step_ ? initial_ : recursive_).read_next()) {
        if (accept_row(is_in_initial_step_ ? node_.initial : node_.recursive)) return true;
      } else if (step_rows_.get_row_count() == 0) {
        return false;
      } else {
        std::swap(executor_.get_work_table(node_.cte_index), step_rows_);
        step_rows_.clear();
        is_in_initial_step_ = false;
        recursive_.start_rows();
      }
    }
  }

  void finish_execution() override {
    step_rows_.clear();
    seen_keys_.clear();
    trim_scratch_string(scratch_);
  }

 private:
  bool accept_row(const RowSource& source) {
    evaluator_.assign_slots(output_slots_, source.outputs);
    if (!node_.is_all) {
      scratch_.clear();
      append_slot_keys(scratch_, node_.slots);
      if (!seen_keys_.insert_key(scratch_).is_new) return false;
    }
    scratch_.clear();
    append_slots(scratch_, slots_, output_slots_);
    step_rows_.append_row(scratch_);
    return true;
  }

  Operator& initial_;
  Operator& recursive_;
  std::vector<Slot> output_slots_;
  bool is_in_initial_step_ = true;
  RowBuffer step_rows_;
  KeyTable seen_keys_;
  std::string scratch_;
};

class CteScanOperator final : public NodeOperator<CteScanNode> {
 public:
  CteScanOperator(const CteScanNode& node, PlanExecutor& executor) : NodeOperator(node, executor) {}

  void start_rows() override { row_index_ = 0; }
  void resume_rows(Decoder& state) override { row_index_ = state.read_varint(); }

  bool save_state(PausedState& state) override {
    append_varint(state.bytes, row_index_);
    return true;
  }

  bool read_next() override {
    runtime_.check_interrupts();
    const std::optional<std::string_view> row = read_row(row_index_++);
    if (row) restore_slots(*row, slots_, node_.slots);
    return row.has_value();
  }

 private:
  std::optional<std::string_view> read_row(std::size_t index) {
    if (!node_.is_work_table) return executor_.get_cte(node_.cte_index).read_row(index);
    const RowBuffer& work_table = executor_.get_work_table(node_.cte_index);
    if (index == work_table.get_row_count()) return std::nullopt;
    return work_table.get_row(index);
  }

  std::size_t row_index_ = 0;
};

class ResetCtesOperator final : public NodeOperator<ResetCtesNode> {
 public:
  ResetCtesOperator(const ResetCtesNode& node, PlanExecutor& executor)
      : NodeOperator(node, executor), input_(executor.build_operator(*node.input)) {}

  void start_rows() override {
    for (const std::uint32_t index : node_.cte_indexes) {
      executor_.get_cte(index).clear();
      executor_.get_buffer_settings().erase_settings({BufferId::Kind::kCte, index});
    }
    input_.start_rows();
  }

  bool read_next() override { return input_.read_next(); }

 private:
  Operator& input_;
};

}  // namespace

OperatorPtr make_operator(const RecursiveUnionNode& node, PlanExecutor& executor) {
  return std::make_unique<RecursiveUnionOperator>(node, executor);
}

OperatorPtr make_operator(const CteScanNode& node, PlanExecutor& executor) {
  return std::make_unique<CteScanOperator>(node, executor);
}

OperatorPtr make_operator(const ResetCtesNode& node, PlanExecutor& executor) {
  return std::make_unique<ResetCtesOperator>(node, executor);
}

}  // namespace holdfast::sql
