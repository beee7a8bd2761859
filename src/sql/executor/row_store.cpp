#include "sql/executor/row_store.h"

#include <algorithm>
#include <cstring>
#include <memory>
#include <utility>

#include "common/short_copy.h"
#include "sql/executor/operator_state.h"

namespace holdfast::sql {
namespace {

constexpr std::size_t kMinSegmentSize = 128;  // Above the inline capacity, so rows never move.
constexpr std::size_t kFirstSegmentSize = 2048;
constexpr std::size_t kMaxSegmentSize = std::size_t{64} << 10;

// A row starts with its size in one byte, or with this byte and a LongRowSize.
constexpr std::uint8_t kLongRowMarker = 0xFF;
using LongRowSize = std::uint64_t;
using KeySize = std::uint32_t;

// The positions at which a spilled store can be read in turn without reading its segments again.
constexpr std::size_t kMaxReaderCount = 16;

}  // namespace

inline char* RowStore::allocate_row(LongRowSize size) {
  const bool is_long = size >= kLongRowMarker;
  const std::size_t header_size = is_long ? 1 + sizeof(size) : 1;
  if (header_size + size > tail_.size() - tail_size_) start_tail(header_size + size);
  char* header = tail_.data() + tail_size_;
  tail_size_ += header_size + size;
  *header = static_cast<char>(is_long ? kLongRowMarker : size);
  if (is_long) std::memcpy(header + 1, &size, sizeof(size));
  return header + header_size;
}

std::string_view RowStore::append_row(std::string_view bytes, std::string_view suffix) {
  const std::size_t size = bytes.size() + suffix.size();
  char* row = allocate_row(size);
  copy_short_bytes(bytes, row);
  copy_short_bytes(suffix, row + bytes.size());
  return {row, size};
}

void RowStore::append_keyed_row(KeyedRow row) {
  char* bytes = allocate_row(sizeof(KeySize) + row.key.size() + row.row.size());
  storage::store_unaligned(bytes, static_cast<KeySize>(row.key.size()));
  copy_short_bytes(row.key, bytes + sizeof(KeySize));
  copy_short_bytes(row.row, bytes + sizeof(KeySize) + row.key.size());
}

std::optional<KeyedRow> RowStore::read_keyed_row(Position& position) const {
  const std::optional<std::string_view> bytes = read_row(position);
  if (!bytes) return std::nullopt;
  const auto key_size = storage::load_unaligned<KeySize>(bytes->data());
  return KeyedRow{bytes->substr(sizeof(KeySize), key_size),
                  bytes->substr(sizeof(KeySize) + key_size)};
}

const std::string& RowStore::load_segment(std::uint64_t index) const {
  if (segments_[index] != nullptr) [[likely]]
    return *segments_[index];
  auto& cache = spilled_->cache;
  auto entry = std::ranges::find(cache, index, &std::pair<std::uint64_t, SharedBytes>::first);
  if (entry == cache.end()) {
    const std::size_t capacity = spilling_ == Spilling::kAlways ? 1 : kMaxReaderCount;
    if (cache.size() == capacity) {
      runtime_->release_memory(cache.back().second->size());
      cache.pop_back();
    }
    cache.emplace_back(index, runtime_->open_spill_file().read_extent(spilled_->extents[index],
                                                                      runtime_->get_access()));
    runtime_->charge_memory(cache.back().second->size());
    entry = std::prev(cache.end());
  }
  if (entry != cache.begin()) std::rotate(cache.begin(), entry, std::next(entry));
  return *cache.front().second;
}

std::optional<std::string_view> RowStore::read_row(Position& position) const {
  if (position.segment_index < segments_.size() &&
      position.offset == load_segment(position.segment_index).size()) {
    position = {position.segment_index + 1, 0};
  }
  const bool is_in_tail = position.segment_index == segments_.size();
  if (is_in_tail && position.offset == tail_size_) return std::nullopt;
  const char* segment = is_in_tail ? tail_.data() : load_segment(position.segment_index).data();
  LongRowSize size = static_cast<std::uint8_t>(segment[position.offset++]);
  if (size == kLongRowMarker) {
    std::memcpy(&size, segment + position.offset, sizeof(size));
    position.offset += sizeof(size);
  }
  return std::string_view(segment + std::exchange(position.offset, position.offset + size), size);
}

void RowStore::discard_rows_before(Position position) {
  for (std::uint64_t& index = written_range_.begin_index; index < position.segment_index; ++index)
    written_range_.byte_count -= std::exchange(segments_[index], nullptr)->size();
}

std::size_t RowStore::get_tail_charge() const {
  return tail_.size() > kFirstSegmentSize ? tail_.size() : 0;
}

void RowStore::seal_tail() {
  if (tail_size_ == 0) return;
  unwritten_charge_ += get_tail_charge();
  tail_.resize(std::exchange(tail_size_, 0));
  segments_.push_back(std::make_shared<const std::string>(std::exchange(tail_, {})));
}

void RowStore::spill_sealed_segments() {
  if (spilled_ == nullptr) spilled_ = std::make_unique<SpilledSegments>();
  while (spilled_->extents.size() < segments_.size()) {
    SharedBytes& segment = segments_[spilled_->extents.size()];
    spilled_->extents.push_back(
        runtime_->open_spill_file().write_extent(segment, runtime_->get_access()));
    segment = nullptr;
  }
  runtime_->release_memory(std::exchange(unwritten_charge_, 0));
}

void RowStore::finish_appending() {
  seal_tail();
  spill_sealed_segments();
}

// A store that is sealed after every few rows gets small segments, and so wastes little memory.
void RowStore::start_tail(std::size_t minimum_size) {
  seal_tail();
  std::size_t size = segments_.empty() ? kFirstSegmentSize
                                       : std::clamp(2 * load_segment(segments_.size() - 1).size(),
                                                    kMinSegmentSize, kMaxSegmentSize);
  if (spilling_ == Spilling::kAlways ||
      (spilling_ == Spilling::kWhenFull &&
       (spilled_ != nullptr ||
        runtime_->is_buffer_full(unwritten_charge_ + written_range_.byte_count)))) {
    spill_sealed_segments();
    size = runtime_->get_spill_policy().get_segment_size(runtime_->get_context());
  }
  size = std::max(size, minimum_size);
  if (size > kFirstSegmentSize) runtime_->charge_memory(size);
  tail_.resize(size);
}

void RowStore::discard_all_rows() {
  runtime_->release_memory(std::exchange(unwritten_charge_, 0) + get_tail_charge());
  if (get_tail_charge() > 0) std::string().swap(tail_);
  tail_size_ = 0;
  written_range_ = {};
  if (const std::unique_ptr<SpilledSegments> spilled = std::move(spilled_)) {
    for (const SpillExtent& extent : spilled->extents)
      runtime_->open_spill_file().free_extent(extent);
    for (const auto& [index, segment] : spilled->cache) runtime_->release_memory(segment->size());
  }
  while (!segments_.empty()) {
    segments_.pop_back();
    runtime_->check_interrupts();
  }
}

void RowStore::write_sealed_segments(OperatorState& state) {
  if (written_range_.end_index == segments_.size()) return;
  if (written_range_.store_id == 0) written_range_.store_id = state.allocate_store_id();
  for (std::uint64_t& index = written_range_.end_index; index < segments_.size(); ++index) {
    const std::size_t charge = std::min(unwritten_charge_, segments_[index]->capacity());
    unwritten_charge_ -= charge;
    runtime_->release_memory(charge);
    written_range_.byte_count += segments_[index]->size();
    state.write_segment({written_range_.store_id, index}, segments_[index]);
  }
}

void RowStore::serialize_rows(OperatorState& state) {
  seal_tail();
  write_sealed_segments(state);
  state.serialize_segments(written_range_, segments_);
}

void RowQueue::push_row(std::string_view row, OperatorState& state) {
  store_.append_row(row);
  store_.write_sealed_segments(state);
  ++row_count_;
}

std::string_view RowQueue::pop_row() {
  --row_count_;
  const std::string_view row = *store_.read_row(position_);
  store_.discard_rows_before(position_);
  return row;
}

void RowQueue::clear() {
  row_count_ = 0;
  position_ = {};
  store_.clear();
}

void RowQueue::serialize_rows(OperatorState& state) {
  state.serialize_fields(row_count_);
  if (is_empty()) return clear();
  state.serialize_fields(position_);
  store_.serialize_rows(state);
}

}  // namespace holdfast::sql
