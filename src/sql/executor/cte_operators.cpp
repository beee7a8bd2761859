#include "sql/executor/plan_executor.h"

namespace holdfast::sql {
namespace {

class RecursiveUnionOperator final : public NodeOperator<RecursiveUnionNode> {
 public:
  RecursiveUnionOperator(const RecursiveUnionNode& node, PlanExecutor& executor)
      : NodeOperator(node, executor),
        initial_(executor.build_operator(*node.initial.plan)),
        recursive_(executor.build_operator(*node.recursive.plan)),
        step_rows_(runtime_, RowStore::Spilling::kWhenFull),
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
      } else if (step_rows_.is_empty()) {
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

  void serialize_state(OperatorState& state) override {
    state.serialize_fields(is_in_initial_step_);
    step_rows_.serialize_rows(state);
    seen_keys_.serialize_keys(state);
    if (is_in_initial_step_) return initial_.serialize_state(state);
    executor_.get_work_table(node_.cte_index).serialize_rows(state);
    recursive_.serialize_state(state);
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
  RowStore step_rows_;
  KeyTable seen_keys_;
  std::string scratch_;
};

class CteScanOperator final : public NodeOperator<CteScanNode> {
 public:
  CteScanOperator(const CteScanNode& node, PlanExecutor& executor) : NodeOperator(node, executor) {}

  void start_rows() override { position_ = {}; }
  void serialize_state(OperatorState& state) override { state.serialize_fields(position_); }

  bool read_next() override {
    runtime_.check_interrupts();
    const std::optional<std::string_view> row =
        node_.is_work_table ? executor_.get_work_table(node_.cte_index).read_row(position_)
                            : executor_.get_cte(node_.cte_index).read_row(position_);
    if (row) restore_slots(*row, slots_, node_.slots);
    return row.has_value();
  }

 private:
  RowStore::Position position_;
};

class ResetCtesOperator final : public NodeOperator<ResetCtesNode> {
 public:
  ResetCtesOperator(const ResetCtesNode& node, PlanExecutor& executor)
      : NodeOperator(node, executor), input_(executor.build_operator(*node.input)) {}

  void start_rows() override {
    for (const std::uint32_t index : node_.cte_indexes) executor_.get_cte(index).clear();
    input_.start_rows();
  }

  bool read_next() override { return input_.read_next(); }

  void serialize_state(OperatorState& state) override {
    for (const std::uint32_t index : node_.cte_indexes)
      executor_.get_cte(index).serialize_state(state);
    input_.serialize_state(state);
  }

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
