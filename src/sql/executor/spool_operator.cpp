// Lets a query pause above an operator that cannot save its state.

#include "sql/executor/locked_rows.h"
#include "sql/executor/plan_executor.h"

namespace holdfast::sql {
namespace {

class SpoolOperator final : public NodeOperator<SpoolNode> {
 public:
  SpoolOperator(const SpoolNode& node, PlanExecutor& executor)
      : NodeOperator(node, executor),
        input_(executor.build_operator(*node.input)),
        spool_id_(executor.allocate_spool_id()),
        buffered_rows_(runtime_) {}

  void add_inner_scan(const ScanNode& inner_scan) override { input_.add_inner_scan(inner_scan); }
  void expect_row_count(std::uint64_t row_count) override { input_.expect_row_count(row_count); }

  void append_locked_rows(std::string& locked_rows) const override {
    if (!is_reading_spool_ && buffered_rows_.get_row_count() == 0)
      input_.append_locked_rows(locked_rows);
  }

  void start_rows() override {
    finish_execution();
    input_.start_rows();
  }

  bool read_next() override {
    std::optional<std::string_view> row;
    if (is_reading_spool_) {
      row = executor_.get_spools().read_spooled_row(spool_id_);
    } else if (row_index_ < buffered_rows_.get_row_count()) {
      runtime_.check_interrupts();
      row = buffered_rows_.get_row(row_index_++);
    } else {
      if (failure_) std::rethrow_exception(failure_);
      return !is_input_finished_ && input_.read_next();
    }
    if (row) restore_slots(*row, slots_, node_.kept_slots);
    return row.has_value();
  }

  void finish_execution() override {
    is_reading_spool_ = is_input_finished_ = false;
    row_index_ = 0;
    failure_ = nullptr;
    buffered_rows_.clear();
  }

  bool save_state(PausedState& state) override {
    const bool must_spool =
        std::exchange(state.must_spool_input, false) ||
        (input_.is_state_large() && !node_.is_limited) ||
        (state.has_large_subquery_result && !node_.is_limited && !node_.has_side_effects);
    const bool resumes_input = !must_spool && node_.is_optional && !is_reading_spool_;
    append_encoded(state.bytes, resumes_input);
    if (resumes_input) return input_.save_state(state);
    if (is_reading_spool_) {
      state.spool_writes.emplace_back([this] { executor_.get_spools().keep_spool(spool_id_); });
      return true;
    }
    if (node_.is_limited && (node_.has_side_effects || !buffer_input())) return false;
    const std::vector<Value> input_slots(slots_, slots_ + executor_.get_plan().slot_count);
    state.spool_writes.emplace_back([this, input_slots] {
      std::ranges::copy(input_slots, slots_);
      write_spool();
    });
    return true;
  }

  void resume_rows(Decoder& state) override {
    finish_execution();
    is_reading_spool_ = !state.read_value<bool>();
    if (!is_reading_spool_) input_.resume_rows(state);
  }

 private:
  std::string encode_row() const {
    std::string row;
    append_slots(row, slots_, node_.kept_slots);
    return row;
  }

  // Returns false if the input has too many rows, or fails. The query may never read that far.
  bool buffer_input() {
    constexpr std::size_t kMaxBufferedSize = std::size_t{1} << 20;
    if (is_input_finished_) return true;
    const std::string current_row = encode_row();
    try {
      for (std::size_t size = 0; size <= kMaxBufferedSize;) {
        is_input_finished_ = !input_.read_next();
        if (is_input_finished_) break;
        const std::string row = encode_row();
        buffered_rows_.append_row(row);
        size += 1 + row.size();
      }
    } catch (const SqlException& exception) {
      if (!is_data_error(exception)) throw;
      failure_ = std::current_exception();
    }
    restore_slots(current_row, slots_, node_.kept_slots);
    return is_input_finished_;
  }

  void write_spool() {
    while (read_next()) executor_.get_spools().append_spooled_row(spool_id_, encode_row());
  }

  Operator& input_;
  const SpoolId spool_id_;
  bool is_reading_spool_ = false;
  RowBuffer buffered_rows_;  // Read ahead by save_state().
  std::size_t row_index_ = 0;
  bool is_input_finished_ = false;
  std::exception_ptr failure_;  // Follows `buffered_rows_`.
};

}  // namespace

OperatorPtr make_operator(const SpoolNode& node, PlanExecutor& executor) {
  return std::make_unique<SpoolOperator>(node, executor);
}

}  // namespace holdfast::sql
