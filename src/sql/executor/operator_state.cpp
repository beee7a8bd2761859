#include "sql/executor/operator_state.h"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <set>
#include <string>
#include <utility>

#include "sql/types/storage_encoding.h"

namespace holdfast::sql {
namespace {

constexpr std::size_t kMinLargeValueSize = 4096;
constexpr std::size_t kLoadCostPerSegment = 256;

// A SqlState does not own its code.

SqlError get_error(const std::exception_ptr& failure) try {
  std::rethrow_exception(failure);
} catch (const SqlException& exception) {
  return exception.get_error();
}

}  // namespace

OperatorState::OperatorState(StatementRuntime& runtime, SegmentStorage* storage, History& history)
    : runtime_(runtime),
      storage_(storage),
      history_(history),
      earlier_values_(std::exchange(history.stored_values, {})) {}

OperatorState::OperatorState(StatementRuntime& runtime, SegmentStorage* storage, History& history,
                             const QueryState& state)
    : ValueArchive(state.operator_state),
      runtime_(runtime),
      storage_(storage),
      history_(history),
      unloaded_ranges_(state.segment_ranges) {
  if (unloaded_ranges_.empty()) return;
  read_segments_ = storage->read_segments(unloaded_ranges_);
  history.store_count = std::ranges::max(unloaded_ranges_, {}, &SegmentRange::store_id).store_id;
}

void OperatorState::serialize_failure(std::exception_ptr& failure) {
  std::optional<SqlError> error = failure ? std::optional(get_error(failure)) : std::nullopt;
  serialize_fields(error);
  if (!is_loading() || !error) return;
  error->sqlstate = intern_sqlstate(error->sqlstate.code);
  failure = std::make_exception_ptr(SqlException(std::move(*error)));
}

void OperatorState::serialize_value(Value& value) {
  runtime_.check_interrupts();
  std::string bytes;  // Empty for a large value.
  if (!is_loading() && value.get_heap_size() < kMinLargeValueSize)
    append_stored_value(bytes, value);
  serialize_fields(bytes);
  if (bytes.empty()) return is_loading() ? load_large_value(value) : save_large_value(value);
  if (std::string_view input = bytes; is_loading()) read_stored_value(input, value);
}

void OperatorState::save_large_value(const Value& value) {
  StoredValue stored{value, RowStore(runtime_)};
  const auto earlier = std::ranges::find_if(earlier_values_, [&](const StoredValue& candidate) {
    return candidate.value.is_copy_of(value);
  });
  if (earlier != earlier_values_.end()) {
    stored = std::move(*earlier);
    earlier_values_.erase(earlier);
  } else {
    std::string bytes;
    append_stored_value(bytes, value);
    stored.store.append_row(bytes);
  }
  stored.store.serialize_rows(*this);
  history_.stored_values.push_back(std::move(stored));
}

void OperatorState::load_large_value(Value& value) {
  RowStore store(runtime_);
  store.serialize_rows(*this);
  RowStore::Position position;
  std::string_view bytes = *store.read_row(position);
  read_stored_value(bytes, value);
  history_.stored_values.push_back({value, std::move(store)});
}

void OperatorState::check_stored_size(std::size_t size) const {
  const std::size_t memory_limit = runtime_.get_context().memory_limit;
  if (size <= memory_limit) return;
  throw SqlException({.sqlstate = sqlstate::kOutOfMemory,
                      .message = "result exceeds the statement memory limit",
                      .detail = fmt::format("The rows that the query keeps for later fetches need "
                                            "more than statement_memory_limit, which is {} bytes.",
                                            memory_limit),
                      .hint = "Request the rows in several queries."});
}

void OperatorState::write_segment(SegmentId id, const SharedBytes& bytes) {
  check_stored_size(written_size_ += bytes->size());
  storage_->write_segment(id, bytes);
}

void OperatorState::serialize_segments(SegmentRange& range, std::vector<SharedBytes>& segments) {
  bool has_segments = !segments.empty();
  serialize_fields(has_segments);
  if (!has_segments) return;
  if (is_loading()) {
    range = unloaded_ranges_.front();
    unloaded_ranges_ = unloaded_ranges_.subspan(1);
    segments.resize(range.begin_index);
    while (segments.size() < range.end_index)
      segments.push_back(std::move(read_segments_[loaded_segment_count_++]));
    return;
  }
  saved_ranges_.push_back(range);
  check_stored_size(stored_size_ += range.byte_count);
  add_load_cost(range.byte_count + kLoadCostPerSegment * (range.end_index - range.begin_index));
}

QueryState OperatorState::finish_saving() { return {take_output(), std::move(saved_ranges_)}; }

}  // namespace holdfast::sql
