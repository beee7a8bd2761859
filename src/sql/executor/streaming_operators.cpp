// The operators that hold no more than their current row.

#include "sql/executor/locked_rows.h"
#include "sql/executor/plan_executor.h"
#include "sql/functions/function_failure.h"

namespace holdfast::sql {
namespace {

class ValuesOperator final : public NodeOperator<ValuesNode> {
 public:
  ValuesOperator(const ValuesNode& node, PlanExecutor& executor) : NodeOperator(node, executor) {}

  void start_rows() override { row_index_ = 0; }
  [[nodiscard]] bool is_finished() const override { return row_index_ == node_.rows.size(); }
  void resume_rows(Decoder& state) override { row_index_ = state.read_varint(); }

  bool save_state(PausedState& state) override {
    append_varint(state.bytes, row_index_);
    return true;
  }

  bool read_next() override {
    if (row_index_ == node_.rows.size()) return false;
    runtime_.check_interrupts();
    evaluator_.assign_slots(node_.slots, node_.rows[row_index_++]);
    return true;
  }

 private:
  std::size_t row_index_ = 0;
};

class GenerateOperator final : public NodeOperator<GenerateNode> {
 public:
  GenerateOperator(const GenerateNode& node, PlanExecutor& executor)
      : NodeOperator(node, executor),
        input_(node.input ? &executor.build_operator(*node.input) : nullptr),
        generators_(node.calls.size()) {}

  void append_locked_rows(std::string& locked_rows) const override {
    const std::size_t initial_size = locked_rows.size();
    if (input_ != nullptr) input_->append_locked_rows(locked_rows);
    if (ordinality_ > 1 && locked_rows.size() > initial_size) forbid_row_omission(locked_rows);
  }

  void start_rows() override {
    finish_execution();
    if (input_ != nullptr) input_->start_rows();
    has_input_row_ = false;
  }

  bool read_next() override {
    while (!has_input_row_ || !generate_row()) {
      if (input_ != nullptr ? !input_->read_next() : has_input_row_) return false;
      has_input_row_ = true;
      create_generators();
    }
    return true;
  }

  void finish_execution() override {
    for (std::unique_ptr<RowGenerator>& generator : generators_) generator.reset();
    values_.clear();
  }

 private:
  void create_generators() {
    ordinality_ = 0;
    for (std::size_t index = 0; index < generators_.size(); ++index) {
      const Expression& call = *node_.calls[index].call;
      values_.resize(call.arguments.size());
      if (evaluator_.evaluate_arguments(call, values_)) {
        evaluator_.make_call_context(call).check_interrupts();
        generators_[index] = run_function_code(*call.function, [&] {
          return call.function->create_generator(values_, evaluator_.make_call_context(call));
        });
      }
    }
  }

  bool generate_row() {
    runtime_.check_interrupts();
    bool has_row = false;
    for (std::size_t index = 0; index < generators_.size(); ++index) {
      const std::vector<Slot>& result_slots = node_.calls[index].result_slots;
      values_.resize(result_slots.size());
      if (generators_[index] && run_function_code(*node_.calls[index].call->function, [&] {
            return generators_[index]->read_next(values_);
          })) {
        has_row = true;
        for (std::size_t column = 0; column < values_.size(); ++column) {
          slots_[result_slots[column]] = std::move(values_[column]);
        }
      } else {
        generators_[index].reset();
        set_slots_to_null(result_slots);
      }
    }
    if (node_.ordinality_slot) slots_[*node_.ordinality_slot].assign_integer(++ordinality_);
    return has_row;
  }

  Operator* input_;
  bool has_input_row_ = false;
  std::vector<std::unique_ptr<RowGenerator>> generators_;  // Null once ended.
  std::vector<Value> values_;
  std::int64_t ordinality_ = 0;
};

class FilterOperator final : public NodeOperator<FilterNode> {
 public:
  FilterOperator(const FilterNode& node, PlanExecutor& executor)
      : NodeOperator(node, executor), input_(executor.build_operator(*node.input)) {}

  void append_locked_rows(std::string& locked_rows) const override {
    input_.append_locked_rows(locked_rows);
  }

  void start_rows() override {
    is_enabled_ = !node_.is_one_time || evaluator_.test_condition(node_.condition);
    if (is_enabled_) input_.start_rows();
  }

  [[nodiscard]] bool is_finished() const override { return input_.is_finished(); }
  bool save_state(PausedState& state) override { return input_.save_state(state); }

  void resume_rows(Decoder& state) override {
    is_enabled_ = true;
    input_.resume_rows(state);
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

  void append_locked_rows(std::string& locked_rows) const override {
    input_.append_locked_rows(locked_rows);
  }

  void expect_row_count(std::uint64_t row_count) override { input_.expect_row_count(row_count); }
  void start_rows() override { input_.start_rows(); }
  [[nodiscard]] bool is_finished() const override { return input_.is_finished(); }
  bool save_state(PausedState& state) override { return input_.save_state(state); }
  void resume_rows(Decoder& state) override { input_.resume_rows(state); }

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
      : NodeOperator(node, executor),
        input_(executor.build_operator(*node.input)),
        is_resumable_(executor.get_plan().resumable_limit == &node),
        remaining_row_count_(is_resumable_ ? executor.get_position().remaining_row_count
                                           : own_remaining_row_count_) {}

  void append_locked_rows(std::string& locked_rows) const override {
    const std::size_t initial_size = locked_rows.size();
    input_.append_locked_rows(locked_rows);
    if (remaining_row_count_ && locked_rows.size() > initial_size) {
      executor_.report_limit(remaining_row_count_ == 0);
    }
  }

  void start_rows() override {
    skipped_row_count_ = 0;
    if (!is_resumable_ || !executor_.is_resuming()) {
      skipped_row_count_ =
          evaluate_count(node_.offset, "OFFSET", sqlstate::kInvalidRowCountInResultOffsetClause)
              .value_or(0);
      remaining_row_count_ =
          evaluate_count(node_.limit, "LIMIT", sqlstate::kInvalidRowCountInLimitClause);
    }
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

  [[nodiscard]] bool is_finished() const override { return remaining_row_count_ == 0; }

  bool save_state(PausedState& state) override {
    append_encoded(state.bytes, remaining_row_count_);
    return is_finished() || input_.save_state(state);
  }

  void resume_rows(Decoder& state) override {
    skipped_row_count_ = 0;
    remaining_row_count_ = state.read_value<std::optional<std::uint64_t>>();
    if (!is_finished()) input_.resume_rows(state);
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
  const bool is_resumable_;
  std::optional<std::uint64_t> own_remaining_row_count_;
  std::optional<std::uint64_t>& remaining_row_count_;
  std::uint64_t skipped_row_count_ = 0;
};

class AppendOperator final : public NodeOperator<AppendNode> {
 public:
  AppendOperator(const AppendNode& node, PlanExecutor& executor) : NodeOperator(node, executor) {
    for (const RowSource& input : node.inputs) {
      inputs_.push_back(&executor.build_operator(*input.plan));
    }
  }

  void append_locked_rows(std::string& locked_rows) const override {
    inputs_[input_index_]->append_locked_rows(locked_rows);
  }

  void start_rows() override {
    input_index_ = 0;
    is_input_started_ = false;
  }

  bool read_next() override {
    for (; input_index_ < inputs_.size(); ++input_index_, is_input_started_ = false) {
      Operator& input = *inputs_[input_index_];
      if (!std::exchange(is_input_started_, true)) input.start_rows();
      if (input.read_next()) {
        evaluator_.assign_slots(node_.slots, node_.inputs[input_index_].outputs);
        return true;
      }
    }
    return false;
  }

  bool save_state(PausedState& state) override {
    append_varint(state.bytes, input_index_);
    return inputs_[input_index_]->save_state(state);
  }

  void resume_rows(Decoder& state) override {
    input_index_ = state.read_varint();
    is_input_started_ = true;
    inputs_[input_index_]->resume_rows(state);
  }

 private:
  std::vector<Operator*> inputs_;
  std::size_t input_index_ = 0;
  bool is_input_started_ = false;
};

}  // namespace

OperatorPtr make_operator(const ValuesNode& node, PlanExecutor& executor) {
  return std::make_unique<ValuesOperator>(node, executor);
}

OperatorPtr make_operator(const GenerateNode& node, PlanExecutor& executor) {
  return std::make_unique<GenerateOperator>(node, executor);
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
  return std::make_unique<AppendOperator>(node, executor);
}

}  // namespace holdfast::sql
