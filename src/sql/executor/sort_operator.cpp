#include "sql/executor/external_sorter.h"
#include "sql/executor/plan_executor.h"

namespace holdfast::sql {
namespace {

// Sorts in batches: the whole input, or if that is presorted, rows up to a change of those keys.
class SortOperator final : public NodeOperator<SortNode> {
 public:
  SortOperator(const SortNode& node, PlanExecutor& executor)
      : NodeOperator(node, executor),
        input_(executor.build_operator(*node.input)),
        presorted_keys_(std::span(node.keys).first(node.presorted_key_count)),
        other_keys_(std::span(node.keys).subspan(node.presorted_key_count)),
        sorter_(runtime_),
        remaining_rows_(runtime_) {}

  void start_rows() override { is_started_ = false; }

  bool read_next() override {
    if (!std::exchange(is_started_, true)) sort_first_batch();
    if (is_batch_finished()) {
      if (!pending_row_) return false;
      restore_slots(*std::exchange(pending_row_, std::nullopt), slots_, node_.kept_slots);
      sort_batch();
    }
    runtime_.check_interrupts();
    restore_slots(remaining_rows_.is_empty() ? sorter_.read_row().row : remaining_rows_.pop_row(),
                  slots_, node_.kept_slots);
    return true;
  }

  [[nodiscard]] bool is_finished() const override { return is_batch_finished() && !pending_row_; }

  void serialize_state(OperatorState& state) override {
    while (sorter_.has_rows()) remaining_rows_.push_row(sorter_.read_row().row, state);
    is_started_ = true;
    sorter_.clear();
    remaining_rows_.serialize_rows(state);
    state.serialize_fields(row_limit_, pending_row_);
    if (!pending_row_) return;
    state.keep_slots();
    input_.serialize_state(state);
  }

  void finish_execution() override {
    clear_batch();
    pending_row_.reset();
    trim_scratch_string(key_);
    trim_scratch_string(last_prefix_);
    trim_scratch_string(row_);
  }

 private:
  static constexpr std::size_t kMinBatchRowCount = 16;

  [[nodiscard]] bool is_batch_finished() const {
    return !sorter_.has_rows() && remaining_rows_.is_empty();
  }

  void clear_batch() {
    sorter_.clear();
    remaining_rows_.clear();
  }

  std::optional<std::uint64_t> evaluate_count(const ExpressionPtr& expression) {
    const Value count = expression ? evaluator_.evaluate_expression(*expression) : Value();
    if (count.is_null() || count.get_integer() < 0) return std::nullopt;
    return count.get_integer();
  }

  void sort_first_batch() {
    finish_execution();
    row_limit_ = evaluate_count(node_.limit);
    if (row_limit_) *row_limit_ += evaluate_count(node_.offset).value_or(0);
    input_.start_rows();
    if (input_.read_next()) sort_batch();
  }

  // Returns false as soon as the keys show that the row is past the limit.
  bool append_other_keys() {
    for (const SortKey& key : other_keys_) {
      append_sort_keys(key_, {&key, 1});
      if (sorter_.is_past_limit(key_)) return false;
    }
    return true;
  }

  // Precondition: the slots hold the first row of the batch.
  void sort_batch() {
    clear_batch();
    if (row_limit_) sorter_.set_row_limit(std::max<std::uint64_t>(*row_limit_, 1));
    std::size_t row_count = 0;
    do {
      key_.clear();
      if (!presorted_keys_.empty()) {
        append_sort_keys(key_, presorted_keys_);
        if (++row_count > kMinBatchRowCount && key_ != last_prefix_) {
          append_slots(pending_row_.emplace(), slots_, node_.kept_slots);
          break;
        }
        if (row_count == kMinBatchRowCount) last_prefix_ = key_;
      }
      if (!append_other_keys()) continue;
      row_.clear();
      append_slots(row_, slots_, node_.kept_slots);
      sorter_.add_row(key_, row_);
    } while (input_.read_next());
    sorter_.sort_rows();
  }

  Operator& input_;
  const std::span<const SortKey> presorted_keys_;
  const std::span<const SortKey> other_keys_;
  ExternalSorter sorter_;
  RowQueue remaining_rows_;  // Replaces `sorter_` at a pause.
  bool is_started_ = false;
  std::optional<std::uint64_t> row_limit_;
  std::optional<std::string> pending_row_;  // The first row of the next batch.
  std::string key_;
  std::string last_prefix_;
  std::string row_;
};

}  // namespace

OperatorPtr make_operator(const SortNode& node, PlanExecutor& executor) {
  return std::make_unique<SortOperator>(node, executor);
}

}  // namespace holdfast::sql
