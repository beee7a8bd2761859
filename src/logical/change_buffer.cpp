#include "logical/change_buffer.h"

#include "txn/statement_task.h"

namespace holdfast::logical {
namespace {

constexpr std::size_t kChunkSize = std::size_t{128} << 10;
constexpr std::size_t kMaxResidentSize = std::size_t{32} << 20;

}  // namespace

void ChangeBuffer::append_change(Ranges& ranges, const BufferedChange& change, Lsn first_lsn) {
  const std::uint64_t number = last_chunk_number_;
  Chunk& chunk = chunks_.try_emplace(chunks_.end(), number)->second;
  const auto offset = static_cast<std::uint32_t>(chunk.bytes->size());
  append_encoded(*chunk.bytes, change);
  const auto size = static_cast<std::uint32_t>(chunk.bytes->size() - offset);
  resident_size_ += size;
  if (chunk.bytes->size() >= kChunkSize) ++last_chunk_number_;
  if (!ranges.empty() && ranges.back().chunk_number == number &&
      ranges.back().offset + ranges.back().size == offset) {
    ranges.back().size += size;
  } else {
    ranges.push_back({number, offset, size, first_lsn, change.position});
    ++chunk.range_count;
  }
}

void ChangeBuffer::release_range(const Range& range) {
  const auto entry = chunks_.find(range.chunk_number);
  Chunk& chunk = entry->second;
  if (--chunk.range_count > 0) return;
  if (chunk.bytes) {
    resident_size_ -= chunk.bytes->size();
    chunk.bytes->clear();
  } else if (chunk.extent) {
    file_->free_extent(*chunk.extent);
  }
  if (range.chunk_number != last_chunk_number_) chunks_.erase(entry);
}

void ChangeBuffer::spill_excess(StatementTask& task) {
  while (resident_size_ > kMaxResidentSize && task.get_temporary_space().create_file) {
    auto& [number, chunk] = *chunks_.lower_bound(first_resident_number_);
    chunk.extent = try_spill_chunk(chunk, task);
    resident_size_ -= std::exchange(chunk.bytes, nullptr)->size();
    first_resident_number_ = number + 1;
  }
  charge_.set_size(resident_size_);
}

std::optional<sql::SpillExtent> ChangeBuffer::try_spill_chunk(const Chunk& chunk,
                                                              StatementTask& task) try {
  if (!file_) file_.emplace(task);
  const sql::SpillExtent extent = file_->write_extent(chunk.bytes, task);
  spilled_size_ += chunk.bytes->size();
  return extent;
} catch (const SqlException& exception) {
  const auto code = exception.get_error().sqlstate;
  if (code != sqlstate::kDiskFull && code != sqlstate::kConfigurationLimitExceeded) throw;
  return std::nullopt;
}

std::optional<std::string_view> ChangeBuffer::read_range(const Range& range, StatementTask& task) {
  const Chunk& chunk = chunks_.at(range.chunk_number);
  if (!chunk.bytes && !chunk.extent) return std::nullopt;
  if (!chunk.bytes && (!loaded_chunk_.second || loaded_chunk_.first != range.chunk_number))
    loaded_chunk_ = {range.chunk_number, file_->read_extent(*chunk.extent, task)};
  return std::string_view(chunk.bytes ? *chunk.bytes : *loaded_chunk_.second)
      .substr(range.offset, range.size);
}

}  // namespace holdfast::logical
