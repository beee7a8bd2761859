#include <algorithm>
#include <functional>
#include <ranges>

#include "common/check.h"
#include "sql/executor/plan_executor.h"
#include "sql/functions/function_failure.h"
#include "sql/types/comparison.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

// Row indexes within a partition: [begin, end).
struct RowRange {
  std::int64_t begin = 0;
  std::int64_t end = 0;
};

// The row count of a partition until its end is read. The sum of two indexes does not overflow.
constexpr std::int64_t kUnknownPartitionSize = std::int64_t{1} << 61;

// A row and its neighbourhood in its partition.
struct WindowPosition {
  std::int64_t row_index = 0;
  std::int64_t row_count = 0;
  RowRange peers;
  std::int64_t peer_group_number = 0;  // From 1.
};

// Computes one call for the rows of a partition, in order.
class WindowFunction {
 public:
  // `load_row` puts the partition's row with the given index into the slots. `count_rows` returns
  // the partition's row count or its argument, whichever is less. `is_first_peer` tests an existing
  // row.
  WindowFunction(const WindowCall& call, PlanExecutor& executor,
                 std::function<void(std::int64_t)> load_row,
                 std::function<std::int64_t(std::int64_t)> count_rows,
                 std::function<bool(std::int64_t)> is_first_peer)
      : call_(call),
        evaluator_(executor.get_evaluator()),
        runtime_(executor.get_runtime()),
        load_row_(std::move(load_row)),
        count_rows_(std::move(count_rows)),
        is_first_peer_(std::move(is_first_peer)),
        argument_rows_(runtime_),
        arguments_(call.aggregate ? call.aggregate->arguments.size() : 0) {}

  void evaluate_frame_offsets() {
    start_offset_ = evaluate_offset(call_.frame_start, "starting");
    end_offset_ = evaluate_offset(call_.frame_end, "ending");
  }

  void store_result(const WindowPosition& position) {
    evaluator_.get_slots()[call_.result_slot] = compute_result(position);
  }

  [[nodiscard]] bool reads_rows() const {
    return call_.kind != Kind::kRowNumber && call_.kind != Kind::kRank &&
           call_.kind != Kind::kDenseRank;
  }

  [[nodiscard]] bool reads_peers() const {
    return call_.kind != Kind::kRowNumber && call_.kind != Kind::kLag &&
           call_.kind != Kind::kLead &&
           (call_.kind != Kind::kAggregate || !call_.is_rows_frame || has_exclusion());
  }

  void serialize_state(OperatorState& state) {
    bool has_accumulator = accumulator_ != nullptr;
    state.serialize_fields(start_offset_, end_offset_, bucket_count_, has_accumulator);
    if (!has_accumulator) return;
    if (state.is_loading()) accumulator_ = call_.aggregate->function->create_accumulator();
    accumulator_->serialize_state(state);
    state.serialize_fields(accumulated_rows_);
    argument_rows_.serialize_rows(state);
  }

  void clear_partition() {
    argument_rows_.clear();
    bucket_count_.reset();
    group_starts_ = {};
    reset_accumulator();
    for (Value& argument : arguments_) argument = Value();
    trim_scratch_string(row_);
  }

 private:
  using Kind = WindowCall::Kind;

  std::int64_t evaluate_offset(const WindowFrameBound& bound, std::string_view side) {
    if (!bound.offset) return 0;
    const Value offset = evaluator_.evaluate_expression(*bound.offset);
    const std::string subject = "frame " + std::string(side) + " offset must not be ";
    if (offset.is_null()) throw_sql_error(sqlstate::kNullValueNotAllowed, subject + "null");
    if (offset.get_integer() < 0) {
      throw_sql_error(sqlstate::kInvalidPrecedingOrFollowingSize, subject + "negative");
    }
    return offset.get_integer();
  }

  [[nodiscard]] bool has_exclusion() const { return call_.exclusion != ast::FrameExclusion::kNone; }

  // Returns the index of the first row of the 0-based peer group, or else the row count.
  std::int64_t find_group_start(std::int64_t group_index) {
    if (group_index <= 0) return 0;
    while (std::ssize(group_starts_) < group_index) {
      std::int64_t row_index = group_starts_.empty() ? 0 : group_starts_.back();
      if (!has_row(row_index)) return row_index;
      for (++row_index; has_row(row_index) && !is_first_peer_(row_index); ++row_index)
        runtime_.check_interrupts();
      group_starts_.push_back(row_index);
    }
    return group_starts_[static_cast<std::size_t>(group_index - 1)];
  }

  // Returns the rows whose key equals the limit of `bound`. See bind_range_bound() for `offset`.
  RowRange search_limit(const WindowFrameBound& bound, std::int64_t offset,
                        const WindowPosition& position) {
    load_row_(position.row_index);
    const Value limit = evaluator_.evaluate_expression(*bound.limit);
    if (limit.is_null()) return position.peers;
    const TypeId type = bound.limit->type_id;
    // Infinity minus infinity is NaN. As in PostgreSQL, that limit equals every key except NaN.
    const bool is_indeterminate =
        offset > 0 && compare_values(type, limit, parse_text_value(type, "NaN", {})) == 0 &&
        compare_values(type, evaluator_.evaluate_expression(*bound.key.expression), limit) != 0;
    const auto compare_with_limit = [&](std::int64_t row_index) {
      load_row_(row_index);
      const Value key = evaluator_.evaluate_expression(*bound.key.expression);
      if (key.is_null()) return bound.key.is_nulls_first ? -1 : 1;
      int order = compare_values(type, key, limit);
      if (is_indeterminate) order = order == 0 ? 1 : 0;
      return bound.key.is_descending ? -order : order;
    };
    const auto row_indexes = std::views::iota(std::int64_t{0}, count_rows_(position.row_count));
    const auto rows = std::ranges::equal_range(row_indexes, 0, {}, compare_with_limit);
    return {*rows.begin(), *rows.end()};
  }

  // Returns the rows that `bound` names. The range may lie outside the partition.
  RowRange locate_bound(const WindowFrameBound& bound, std::int64_t offset,
                        const WindowPosition& position) {
    if (bound.limit) return search_limit(bound, offset, position);
    const std::int64_t index = position.row_index;
    const std::int64_t distance = std::min(offset, position.row_count);
    if (call_.is_groups_frame && bound.offset) {
      const std::int64_t group_index =
          position.peer_group_number - 1 +
          (bound.kind == WindowFrameBound::Kind::kPreceding ? -distance : distance);
      return {find_group_start(group_index), find_group_start(group_index + 1)};
    }
    switch (bound.kind) {
      case WindowFrameBound::Kind::kUnboundedPreceding:
        return {0, 0};
      case WindowFrameBound::Kind::kPreceding:
        return {index - distance, index - distance + 1};
      case WindowFrameBound::Kind::kCurrentRow:
        return call_.is_rows_frame ? RowRange{index, index + 1} : position.peers;
      case WindowFrameBound::Kind::kFollowing:
        return {index + distance, index + distance + 1};
      case WindowFrameBound::Kind::kUnboundedFollowing:
        return {position.row_count, position.row_count};
    }
    HOLDFAST_UNREACHABLE();
  }

  // Returns the parts of `frame` that remain after its exclusion. Each may be empty.
  [[nodiscard]] std::array<RowRange, 3> split_frame(RowRange frame,
                                                    const WindowPosition& position) const {
    using enum ast::FrameExclusion;
    if (!has_exclusion()) return {frame};
    const auto clip = [&](RowRange part) {
      return RowRange{std::clamp(part.begin, frame.begin, frame.end),
                      std::clamp(part.end, frame.begin, frame.end)};
    };
    const RowRange row{position.row_index, position.row_index + 1};
    const RowRange gap = call_.exclusion == kCurrentRow ? row : position.peers;
    return {clip({0, gap.begin}), clip(call_.exclusion == kTies ? row : RowRange()),
            clip({gap.end, kUnknownPartitionSize})};
  }

  // Returns the first argument of the frame's row at `offset`, or NULL.
  Value read_frame_value(const WindowPosition& position, RowRange frame, std::int64_t offset) {
    for (const RowRange part : split_frame(frame, position)) {
      if (offset < part.end - part.begin) return read_value(part.begin + offset, part);
      offset -= part.end - part.begin;
    }
    return {};
  }

  Value read_last_value(const WindowPosition& position, RowRange frame) {
    RowRange last_part;
    for (const RowRange part :
         split_frame({count_rows_(frame.begin), count_rows_(frame.end)}, position)) {
      if (part.begin < part.end) last_part = part;
    }
    return read_value(last_part.end - 1, last_part);
  }

  RowRange locate_frame(const WindowPosition& position) {
    const std::int64_t begin = std::clamp<std::int64_t>(
        locate_bound(call_.frame_start, start_offset_, position).begin, 0, position.row_count);
    return {begin, std::clamp(locate_bound(call_.frame_end, end_offset_, position).end, begin,
                              position.row_count)};
  }

  // As in PostgreSQL, an argument is evaluated only for the rows whose value a result uses.
  Value evaluate_argument(std::size_t argument_index, std::int64_t row_index) {
    load_row_(row_index);
    return evaluator_.evaluate_expression(*call_.arguments[argument_index]);
  }

  bool evaluate_arguments(std::int64_t row_index) {
    load_row_(row_index);
    return evaluator_.test_condition(call_.filter) &&
           evaluator_.evaluate_arguments(*call_.aggregate, arguments_);
  }

  // Loads the arguments of the aggregate, and returns whether the row counts.
  bool load_arguments(std::int64_t row_index) {
    if (call_.frame_start.kind == WindowFrameBound::Kind::kUnboundedPreceding)
      return evaluate_arguments(row_index);
    const auto index = static_cast<std::size_t>(row_index);
    while (argument_rows_.get_row_count() < index) argument_rows_.append_row({});
    if (argument_rows_.get_row_count() > index) {
      std::string_view row = argument_rows_.get_row(index);
      if (row.empty()) return evaluate_arguments(row_index);  // An earlier frame has skipped it.
      if (!read_stored_value(row).get_bool()) return false;
      for (Value& argument : arguments_) read_stored_value(row, argument);
      return true;
    }
    const bool is_included = evaluate_arguments(row_index);
    row_.clear();
    append_stored_value(row_, Value::from_bool(is_included));
    if (is_included) {
      for (const Value& argument : arguments_) append_stored_value(row_, argument);
    }
    argument_rows_.append_row(row_);
    return is_included;
  }

  // Returns the first argument of the row, or NULL if the row is outside `range`.
  Value read_value(std::int64_t row_index, RowRange range) {
    return row_index >= range.begin && row_index < range.end && has_row(row_index)
               ? evaluate_argument(0, row_index)
               : Value();
  }

  bool has_row(std::int64_t row_index) {
    return row_index >= 0 && count_rows_(row_index + 1) > row_index;
  }

  Value compute_result(const WindowPosition& position) {
    const auto divide = [](std::int64_t dividend, std::int64_t divisor) {
      return Value::from_float(
          divisor == 0 ? 0 : static_cast<double>(dividend) / static_cast<double>(divisor));
    };
    // Locating a frame reads other rows, which are kept only if reads_rows().
    switch (call_.kind) {
      case Kind::kAggregate: {
        const RowRange frame = locate_frame(position);
        return aggregate_frame({count_rows_(frame.begin), count_rows_(frame.end)}, position);
      }
      case Kind::kRowNumber:
        return Value::from_integer(position.row_index + 1);
      case Kind::kRank:
        return Value::from_integer(position.peers.begin + 1);
      case Kind::kDenseRank:
        return Value::from_integer(position.peer_group_number);
      case Kind::kPercentRank:
        return divide(position.peers.begin, count_rows_(position.row_count) - 1);
      case Kind::kCumulativeDistribution:
        return divide(count_rows_(position.peers.end), count_rows_(position.row_count));
      case Kind::kNtile:
        return compute_bucket(position);
      case Kind::kLag:
        return read_shifted_value(position, -1);
      case Kind::kLead:
        return read_shifted_value(position, 1);
      case Kind::kFirstValue:
        return read_frame_value(position, locate_frame(position), 0);
      case Kind::kLastValue:
        return read_last_value(position, locate_frame(position));
      case Kind::kNthValue:
        return read_nth_value(position, locate_frame(position));
    }
    HOLDFAST_UNREACHABLE();
  }

  Value compute_bucket(const WindowPosition& position) {
    if (!bucket_count_) bucket_count_ = evaluate_argument(0, 0);
    if (bucket_count_->is_null()) return {};
    const std::int64_t bucket_count = bucket_count_->get_integer();
    if (bucket_count <= 0) {
      throw_sql_error(sqlstate::kInvalidArgumentForNtileFunction,
                      "argument of ntile must be greater than zero");
    }
    // The first buckets hold one more row than the others.
    const std::int64_t row_count = count_rows_(position.row_count);
    const std::int64_t small_size = row_count / bucket_count;
    const std::int64_t large_count = row_count % bucket_count;
    const std::int64_t index = position.row_index;
    return Value::from_integer(1 + (index < large_count * (small_size + 1)
                                        ? index / (small_size + 1)
                                        : (index - large_count) / small_size));
  }

  Value read_shifted_value(const WindowPosition& position, std::int64_t sign) {
    const Value offset = evaluate_argument(1, position.row_index);
    if (offset.is_null()) return {};
    const std::int64_t index = position.row_index + sign * offset.get_integer();
    return has_row(index) ? evaluate_argument(0, index) : evaluate_argument(2, position.row_index);
  }

  Value read_nth_value(const WindowPosition& position, RowRange frame) {
    const Value number = evaluate_argument(1, position.row_index);
    if (number.is_null()) return {};
    if (number.get_integer() <= 0) {
      throw_sql_error(sqlstate::kInvalidArgumentForNthValueFunction,
                      "argument of nth_value must be greater than zero");
    }
    return read_frame_value(position, frame, number.get_integer() - 1);
  }

  // Stops early if the accumulator cannot remove a row.
  void remove_rows_before(std::int64_t row_index) {
    for (std::int64_t& begin = accumulated_rows_.begin; begin < row_index; ++begin) {
      runtime_.check_interrupts();
      if (load_arguments(begin) && !accumulator_->try_remove_row(arguments_)) return;
    }
  }

  Value aggregate_frame(RowRange frame, const WindowPosition& position) {
    // An offset in months can move a bound back.
    if (has_exclusion() || frame.end < accumulated_rows_.end) reset_accumulator();
    const Function& function = *call_.aggregate->function;
    if (accumulator_ && frame.begin < accumulated_rows_.end) remove_rows_before(frame.begin);
    if (!accumulator_ || frame.begin != accumulated_rows_.begin) {
      reset_accumulator();
      accumulator_ = function.create_accumulator();
      accumulated_rows_ = {frame.begin, frame.begin};
    }
    const CallContext context = evaluator_.make_call_context(*call_.aggregate);
    for (const RowRange part :
         split_frame({std::exchange(accumulated_rows_.end, frame.end), frame.end}, position)) {
      for (std::int64_t row_index = part.begin; row_index < part.end; ++row_index) {
        runtime_.check_interrupts();
        if (!load_arguments(row_index)) continue;
        run_function_code(function, [&] { accumulator_->add_row(arguments_, context); });
        runtime_.release_memory(std::exchange(charged_size_, accumulator_->get_heap_size()));
        runtime_.charge_memory(charged_size_);
      }
    }
    return run_function_code(function, [&] { return accumulator_->get_result(context); });
  }

  void reset_accumulator() {
    accumulator_.reset();
    runtime_.release_memory(std::exchange(charged_size_, 0));
  }

  const WindowCall& call_;
  Evaluator& evaluator_;
  StatementRuntime& runtime_;
  std::function<void(std::int64_t)> load_row_;
  std::function<std::int64_t(std::int64_t)> count_rows_;
  std::function<bool(std::int64_t)> is_first_peer_;
  std::vector<std::int64_t> group_starts_;  // A cache. It omits the first group.
  std::optional<Value> bucket_count_;
  std::int64_t start_offset_ = 0;
  std::int64_t end_offset_ = 0;
  SpillingRowBuffer argument_rows_;  // Only for a frame whose start moves.
  std::vector<Value> arguments_;
  std::string row_;
  std::unique_ptr<Accumulator> accumulator_;
  RowRange accumulated_rows_;
  std::size_t charged_size_ = 0;
};

// Buffers one partition at a time, and only as far as the results so far have needed it.
class WindowOperator final : public NodeOperator<WindowNode> {
 public:
  WindowOperator(const WindowNode& node, PlanExecutor& executor)
      : NodeOperator(node, executor),
        input_(executor.build_operator(*node.input)),
        rows_(runtime_) {
    functions_.reserve(node.calls.size());
    for (const WindowCall& call : node.calls) {
      functions_.emplace_back(
          call, executor, [this](std::int64_t index) { load_row(index); },
          [this](std::int64_t max_count) { return count_rows(max_count); },
          [this](std::int64_t index) {
            return RowTag{get_row(index).front()} == RowTag::kFirstPeer;
          });
    }
    reads_peers_ =
        !node.order_keys.empty() && std::ranges::any_of(functions_, &WindowFunction::reads_peers);
    keeps_rows_ = reads_peers_ || std::ranges::any_of(functions_, &WindowFunction::reads_rows);
  }

  void start_rows() override {
    finish_execution();
    for (WindowFunction& function : functions_) function.evaluate_frame_offsets();
    input_.start_rows();
    start_partition();
  }

  void serialize_state(OperatorState& state) override {
    loaded_row_index_.reset();
    state.serialize_fields(position_, first_row_index_, is_partition_read_, pending_row_,
                           partition_key_, order_key_);
    rows_.serialize_rows(state);
    for (WindowFunction& function : functions_) function.serialize_state(state);
    if (!is_partition_read_ || pending_row_) input_.serialize_state(state);
  }

  bool read_next() override {
    runtime_.check_interrupts();
    if (!has_row(position_.row_index + 1)) {
      if (!pending_row_) return false;
      start_partition();
      restore_row(*std::exchange(pending_row_, std::nullopt));
      add_current_row();
    }
    if (++position_.row_index == position_.peers.end) start_peer_group();
    for (WindowFunction& function : functions_) function.store_result(position_);
    load_row(position_.row_index);
    return true;
  }

  void finish_execution() override {
    clear_partition();
    pending_row_.reset();
    for (std::string* scratch : {&row_, &key_, &partition_key_, &order_key_})
      trim_scratch_string(*scratch);
  }

 private:
  // The first byte of a buffered row. The values of WindowNode::kept_slots follow.
  enum class RowTag : char { kFirstPeer, kLaterPeer };

  void restore_row(std::string_view row) { restore_slots(row.substr(1), slots_, node_.kept_slots); }

  [[nodiscard]] std::string_view get_row(std::int64_t index) const {
    return rows_.get_row(static_cast<std::size_t>(index - first_row_index_));
  }

  void load_row(std::int64_t index) {
    if (std::exchange(loaded_row_index_, index) != index) restore_row(get_row(index));
  }

  void start_peer_group() {
    std::int64_t end = reads_peers_ ? position_.row_index + 1 : kUnknownPartitionSize;
    while (reads_peers_ && has_row(end) && RowTag{get_row(end).front()} == RowTag::kLaterPeer) {
      runtime_.check_interrupts();
      ++end;
    }
    position_.peers = {position_.row_index, end};
    ++position_.peer_group_number;
  }

  [[nodiscard]] std::int64_t get_read_row_count() const {
    return first_row_index_ + static_cast<std::int64_t>(rows_.get_row_count());
  }

  void start_partition() {
    clear_partition();
    position_ = {.row_index = -1, .row_count = kUnknownPartitionSize};
    is_partition_read_ = false;
  }

  bool has_row(std::int64_t index) { return count_rows(index + 1) > index; }

  // Reads the input until the partition has `max_count` rows. Returns how many of those exist.
  std::int64_t count_rows(std::int64_t max_count) {
    while (!is_partition_read_ && get_read_row_count() < max_count) {
      // The input continues from the slots of its last row.
      if (rows_.get_row_count() > 0) load_row(get_read_row_count() - 1);
      loaded_row_index_.reset();
      if (!input_.read_next()) {
        is_partition_read_ = true;
      } else if (update_key(partition_key_, node_.partition_keys) && rows_.get_row_count() > 0) {
        is_partition_read_ = true;
        pending_row_ = encode_row();
      } else {
        add_current_row();
      }
    }
    return std::min(max_count, get_read_row_count());
  }

  void add_current_row() {
    loaded_row_index_ = get_read_row_count();
    if (!keeps_rows_) {
      first_row_index_ = get_read_row_count();
      rows_.clear();
    }
    const bool is_later_peer = reads_peers_ && !update_key(order_key_, node_.order_keys);
    rows_.append_row(encode_row(is_later_peer ? RowTag::kLaterPeer : RowTag::kFirstPeer));
  }

  const std::string& encode_row(RowTag tag = RowTag::kFirstPeer) {
    row_.assign(1, static_cast<char>(tag));
    append_slots(row_, slots_, node_.kept_slots);
    return row_;
  }

  // Stores the current values of `slots` in `key`, and returns whether that has changed it.
  bool update_key(std::string& key, std::span<const TypedSlot> slots) {
    key_.clear();
    append_slot_keys(key_, slots);
    if (key_ == key) return false;
    key = key_;
    return true;
  }

  void clear_partition() {
    position_ = {};
    loaded_row_index_.reset();
    first_row_index_ = 0;
    rows_.clear();
    for (WindowFunction& function : functions_) function.clear_partition();
  }

  Operator& input_;
  std::vector<WindowFunction> functions_;
  bool reads_peers_ = false;  // Otherwise all rows of a partition count as peers.
  bool keeps_rows_ = false;   // Otherwise `rows_` has only the last row that was read.
  SpillingRowBuffer rows_;
  std::int64_t first_row_index_ = 0;  // Of `rows_`.
  bool is_partition_read_ = false;
  std::string partition_key_;  // These two are those of the last row that was read.
  std::string order_key_;
  std::string key_;
  WindowPosition position_;
  std::optional<std::int64_t> loaded_row_index_;
  std::optional<std::string> pending_row_;  // The first row of the next partition.
  std::string row_;
};

}  // namespace

OperatorPtr make_operator(const WindowNode& node, PlanExecutor& executor) {
  return std::make_unique<WindowOperator>(node, executor);
}

}  // namespace holdfast::sql
