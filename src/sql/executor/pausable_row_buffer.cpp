#include "sql/executor/pausable_row_buffer.h"

#include <algorithm>

#include "sql/executor/plan_executor.h"

namespace holdfast::sql {

PausableRowBuffer::PausableRowBuffer(PlanExecutor& executor)
    : executor_(executor),
      loaded_rows_(executor.get_runtime()),
      last_rows_(executor.get_runtime()) {}

void PausableRowBuffer::clear() {
  segments_.clear();
  stored_row_count_ = 0;
  loaded_indexes_.clear();
  loaded_rows_.clear();
  last_rows_.clear();
}

bool PausableRowBuffer::is_large() const {
  std::size_t size = 0;
  for (std::size_t index = 0; index < last_rows_.get_row_count() && size <= kMaxSavedResultSize;
       ++index)
    size += 1 + last_rows_.get_row(index).size();
  return !segments_.empty() || size > kMaxSavedResultSize;
}

void PausableRowBuffer::save_rows(PausedState& state) const {
  std::vector<Segment> segments = segments_;
  std::size_t begin_index = stored_row_count_;
  std::size_t size = 0;
  for (std::size_t index = begin_index; index < get_row_count(); ++index) {
    executor_.get_runtime().check_interrupts();
    size += 1 + last_rows_.get_row(index - stored_row_count_).size();
    if (size <= kMaxSavedResultSize) continue;
    segments.push_back(
        {executor_.allocate_buffer_spool_id(), std::exchange(begin_index, index + 1), index + 1});
    size = 0;
  }
  append_encoded(state.bytes, segments);
  append_varint(state.bytes, get_row_count() - begin_index);
  for (std::size_t index = begin_index; index < get_row_count(); ++index)
    append_encoded(state.bytes, last_rows_.get_row(index - stored_row_count_));
  state.spool_writes.emplace_back([this, segments = std::move(segments)] {
    for (const Segment& segment : segments) write_segment(segment);
  });
}

void PausableRowBuffer::write_segment(const Segment& segment) const {
  DeferringRowSink& spools = executor_.get_spools();
  if (segment.begin_index < stored_row_count_) return spools.keep_whole_spool(segment.spool_id);
  for (std::size_t index = segment.begin_index; index < segment.end_index; ++index) {
    executor_.get_runtime().check_interrupts();
    spools.append_spooled_row(segment.spool_id, last_rows_.get_row(index - stored_row_count_));
  }
}

void PausableRowBuffer::restore_rows(Decoder& state) {
  segments_ = state.read_value<std::vector<Segment>>();
  stored_row_count_ = segments_.empty() ? 0 : segments_.back().end_index;
  loaded_indexes_.assign(segments_.size(), std::nullopt);
  for (std::uint64_t count = state.read_varint(); count > 0; --count)
    append_row(state.read_value<std::string_view>());
}

std::string_view PausableRowBuffer::get_stored_row(std::size_t index) {
  const auto segment = std::ranges::upper_bound(segments_, index, {}, &Segment::end_index);
  std::optional<std::size_t>& loaded_index =
      loaded_indexes_[static_cast<std::size_t>(segment - segments_.begin())];
  if (!loaded_index) {
    loaded_index = loaded_rows_.get_row_count();
    while (const auto row = executor_.get_spools().read_spooled_row(segment->spool_id))
      loaded_rows_.append_row(*row);
  }
  return loaded_rows_.get_row(*loaded_index + index - segment->begin_index);
}

}  // namespace holdfast::sql
