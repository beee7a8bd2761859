// The operators that hold no more than their current row.

#include "sql/executor/batch_source.h"
#include "sql/executor/plan_executor.h"

namespace holdfast::sql {
namespace {

class ValuesOperator final : public NodeOperator<ValuesNode> {
 public:
  ValuesOperator(const ValuesNode& node, PlanExecutor& executor) : NodeOperator(node, executor) {}

  void start_rows() override { row_index_ = 0; }
  [[nodiscard]] bool is_finished() const override { return row_index_ == node_.rows.size(); }

  void serialize_state(OperatorState& state) override { state.serialize_fields(row_index_); }

  bool read_next() override {
    if (row_index_ == node_.rows.size()) return false;
    runtime_.check_interrupts();
    evaluator_.assign_slots(node_.slots, node_.rows[row_index_++]);
    return true;
  }

 private:
  std::size_t row_index_ = 0;
};

class FilterOperator final : public NodeOperator<FilterNode> {
 public:
  FilterOperator(const FilterNode& node, PlanExecutor& executor)
      : NodeOperator(node, executor), input_(executor.build_operator(*node.input)) {}

  void start_rows() override {
    is_enabled_ = !node_.is_one_time || evaluator_.test_condition(node_.condition);
    if (is_enabled_) input_.start_rows();
  }

  [[nodiscard]] bool is_finished() const override { return input_.is_finished(); }

  void serialize_state(OperatorState& state) override {
    is_enabled_ = true;
    input_.serialize_state(state);
  }

  BatchSourcePtr try_open_batches(const SlotSet& slots) override {
    if (node_.is_one_time) return is_enabled_ ? input_.try_open_batches(slots) : nullptr;
    return try_open_filter_source(input_, node_.condition, slots, evaluator_);
  }

  bool read_next() override {
    while (is_enabled_ && input_.read_next()) {
      if (node_.is_one_time || evaluator_.test_condition(node_.condition)) return true;
    }
    return false;
  }

 private:
  Operator& input_;
  bool is_enabled_ = false;
};

class ProjectOperator final : public NodeOperator<ProjectNode> {
 public:
  ProjectOperator(const ProjectNode& node, PlanExecutor& executor)
      : NodeOperator(node, executor), input_(executor.build_operator(*node.input)) {}

  void expect_row_count(std::uint64_t row_count) override { input_.expect_row_count(row_count); }
  void start_rows() override { input_.start_rows(); }
  [[nodiscard]] bool is_finished() const override { return input_.is_finished(); }
  void serialize_state(OperatorState& state) override { input_.serialize_state(state); }

  BatchSourcePtr try_open_batches(const SlotSet& slots) override {
    return try_open_projection_source(input_, node_.assignments, slots, evaluator_);
  }

  bool read_next() override {
    if (!input_.read_next()) return false;
    for (const SlotAssignment& assignment : node_.assignments) {
      slots_[assignment.slot] = evaluator_.evaluate_expression(*assignment.value);
    }
    return true;
  }

 private:
  Operator& input_;
};

class LimitOperator final : public NodeOperator<LimitNode> {
 public:
  LimitOperator(const LimitNode& node, PlanExecutor& executor)
      : NodeOperator(node, executor), input_(executor.build_operator(*node.input)) {}

  void start_rows() override {
    skipped_row_count_ =
        evaluate_count(node_.offset, "OFFSET", sqlstate::kInvalidRowCountInResultOffsetClause)
            .value_or(0);
    remaining_row_count_ =
        evaluate_count(node_.limit, "LIMIT", sqlstate::kInvalidRowCountInLimitClause);
    if (remaining_row_count_ == 0) return;
    if (remaining_row_count_) input_.expect_row_count(skipped_row_count_ + *remaining_row_count_);
    input_.start_rows();
  }

  bool read_next() override {
    if (remaining_row_count_ == 0) return false;
    for (; skipped_row_count_ > 0; --skipped_row_count_) {
      if (!(node_.volatile_outputs.empty() ? input_.skip_row() : input_.read_next())) return false;
      for (const ExpressionPtr& output : node_.volatile_outputs)
        evaluator_.evaluate_expression(*output);
    }
    if (remaining_row_count_) --*remaining_row_count_;
    return input_.read_next();
  }

  [[nodiscard]] bool is_finished() const override {
    return remaining_row_count_ == 0 || input_.is_finished();
  }

  void serialize_state(OperatorState& state) override {
    state.serialize_fields(skipped_row_count_, remaining_row_count_);
    if (remaining_row_count_ != 0) input_.serialize_state(state);
  }

 private:
  std::optional<std::uint64_t> evaluate_count(const ExpressionPtr& expression,
                                              std::string_view clause, SqlState sqlstate) {
    const Value count = expression ? evaluator_.evaluate_expression(*expression) : Value();
    if (count.is_null()) return std::nullopt;
    if (count.get_integer() < 0) {
      throw_sql_error(sqlstate, std::string(clause) + " must not be negative");
    }
    return count.get_integer();
  }

  Operator& input_;
  std::optional<std::uint64_t> remaining_row_count_;
  std::uint64_t skipped_row_count_ = 0;
};

class AppendOperator final : public NodeOperator<AppendNode> {
 public:
  AppendOperator(const AppendNode& node, PlanExecutor& executor) : NodeOperator(node, executor) {
    for (const RowSource& input : node.inputs) {
      inputs_.push_back(&executor.build_operator(*input.plan));
    }
  }

  void start_rows() override {
    const std::optional<std::size_t> part_input_index = executor_.find_part_input(node_);
    input_index_ = part_input_index.value_or(0);
    end_index_ = part_input_index ? input_index_ + 1 : inputs_.size();
    is_input_started_ = false;
  }

  BatchSourcePtr try_open_batches(const SlotSet& slots) override {
    if (input_index_ + 1 != end_index_) return nullptr;
    std::vector<SlotAssignment> assignments;
    assignments.reserve(node_.slots.size());
    for (std::size_t index = 0; index < node_.slots.size(); ++index)
      assignments.push_back({node_.slots[index], node_.inputs[input_index_].outputs[index]});
    is_input_started_ = true;
    inputs_[input_index_]->start_rows();
    return try_open_projection_source(*inputs_[input_index_], assignments, slots, evaluator_);
  }

  bool read_next() override {
    for (; input_index_ < end_index_; ++input_index_, is_input_started_ = false) {
      Operator& input = *inputs_[input_index_];
      if (!std::exchange(is_input_started_, true)) input.start_rows();
      if (input.read_next()) {
        evaluator_.assign_slots(node_.slots, node_.inputs[input_index_].outputs);
        return true;
      }
    }
    return false;
  }

  void serialize_state(OperatorState& state) override {
    state.serialize_fields(input_index_, is_input_started_);
    inputs_[input_index_]->serialize_state(state);
  }

 private:
  std::vector<Operator*> inputs_;
  std::size_t input_index_ = 0;
  std::size_t end_index_ = node_.inputs.size();
  bool is_input_started_ = false;
};

}  // namespace

OperatorPtr make_operator(const ValuesNode& node, PlanExecutor& executor) {
  return std::make_unique<ValuesOperator>(node, executor);
}

OperatorPtr make_operator(const FilterNode& node, PlanExecutor& executor) {
  return std::make_unique<FilterOperator>(node, executor);
}

OperatorPtr make_operator(const ProjectNode& node, PlanExecutor& executor) {
  return std::make_unique<ProjectOperator>(node, executor);
}

OperatorPtr make_operator(const LimitNode& node, PlanExecutor& executor) {
  return std::make_unique<LimitOperator>(node, executor);
}

OperatorPtr make_operator(const AppendNode& node, PlanExecutor& executor) {
  if (!node.merge_keys.empty()) return make_merge_operator(node, executor);
  return std::make_unique<AppendOperator>(node, executor);
}

}  // namespace holdfast::sql
