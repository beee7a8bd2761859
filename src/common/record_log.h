#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "common/encoding.h"

namespace holdfast {

// An append-only sequence of encoded records in memory. Appending never moves earlier records, so
// views into them, and cursors, stay valid until free_chunks_before() passes them.
template <typename Record>
class RecordLog {
 public:
  struct Cursor {
    std::size_t chunk_index = 0;
    std::size_t offset = 0;
  };

  // `max_size` bounds the encoded size of `record`. Returns its stored encoding.
  std::string_view append_record(const Record& record, std::size_t max_size) {
    if (chunks_.empty() || chunks_.back().capacity() - chunks_.back().size() < max_size) {
      const std::size_t chunk_size = std::clamp(memory_size_, kMinChunkSize, kMaxChunkSize);
      chunks_.emplace_back().reserve(std::max(chunk_size, max_size));
      memory_size_ += chunks_.back().capacity();
    }
    std::string& chunk = chunks_.back();
    const std::size_t offset = chunk.size();
    append_encoded(chunk, record);
    ++record_count_;
    return std::string_view(chunk).substr(offset);
  }

  // Returns the record at `cursor` and advances it, or returns nothing at the end. `encoding`,
  // unless null, receives its stored encoding.
  std::optional<Record> read_record(Cursor& cursor, std::string_view* encoding = nullptr) const {
    if (chunks_.empty()) return std::nullopt;
    if (cursor.offset == chunks_[cursor.chunk_index].size()) {
      if (cursor.chunk_index + 1 == chunks_.size()) return std::nullopt;
      cursor = {cursor.chunk_index + 1, 0};
    }
    const std::string_view chunk = chunks_[cursor.chunk_index];
    Decoder decoder(chunk.substr(cursor.offset));
    auto record = decoder.read_value<Record>();
    const std::size_t end_offset = chunk.size() - decoder.get_remaining_bytes().size();
    if (encoding != nullptr) *encoding = chunk.substr(cursor.offset, end_offset - cursor.offset);
    cursor.offset = end_offset;
    return record;
  }

  // The records of those chunks still count in get_record_count() and get_memory_size().
  void free_chunks_before(const Cursor& cursor) {
    for (std::size_t index = cursor.chunk_index; index > 0 && !chunks_[index - 1].empty(); --index)
      std::string().swap(chunks_[index - 1]);
  }

  [[nodiscard]] std::size_t get_chunk_capacity(const Cursor& cursor) const {
    return chunks_[cursor.chunk_index].capacity();
  }
  [[nodiscard]] std::size_t get_record_count() const { return record_count_; }
  [[nodiscard]] std::size_t get_memory_size() const { return memory_size_; }

 private:
  static constexpr std::size_t kMinChunkSize = 200;
  static constexpr std::size_t kMaxChunkSize = std::size_t{64} << 10;

  absl::InlinedVector<std::string, 1> chunks_;
  std::size_t record_count_ = 0;
  std::size_t memory_size_ = 0;
};

}  // namespace holdfast
