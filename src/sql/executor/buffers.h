#pragma once

// Containers for the intermediate results of a statement.
//
// They grow in chunks, so growth never copies, and they charge all chunks but the first to the
// statement's memory limit. clear() may suspend between chunks, and keeps the first one, so a
// small execution of a cached plan does not allocate.

#include <array>
#include <boost/endian/conversion.hpp>
#include <boost/iterator/iterator_facade.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/encoding.h"
#include "sql/binder/expression.h"
#include "sql/executor/row_store.h"
#include "sql/executor/statement_runtime.h"

namespace holdfast::sql {

// A vector whose elements never move.
template <typename T>
class ChunkedVector {
 public:
  class Iterator : public boost::iterator_facade<Iterator, T, std::random_access_iterator_tag> {
   public:
    Iterator() = default;
    Iterator(ChunkedVector* vector, std::ptrdiff_t index) : vector_(vector), index_(index) {}

   private:
    friend class boost::iterator_core_access;

    [[nodiscard]] T& dereference() const { return (*vector_)[static_cast<std::size_t>(index_)]; }
    [[nodiscard]] bool equal(const Iterator& other) const { return index_ == other.index_; }
    [[nodiscard]] std::ptrdiff_t distance_to(const Iterator& other) const {
      return other.index_ - index_;
    }
    void increment() { ++index_; }
    void decrement() { --index_; }
    void advance(std::ptrdiff_t distance) { index_ += distance; }

    ChunkedVector* vector_ = nullptr;
    std::ptrdiff_t index_ = 0;
  };

  explicit ChunkedVector(StatementRuntime& runtime) : runtime_(&runtime) {}

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  T& operator[](std::size_t index) { return chunks_[index / kChunkLength][index % kChunkLength]; }
  const T& operator[](std::size_t index) const {
    return chunks_[index / kChunkLength][index % kChunkLength];
  }
  Iterator begin() { return {this, 0}; }
  Iterator end() { return {this, static_cast<std::ptrdiff_t>(size_)}; }

  void push_back(T element) {
    if (size_ == chunks_.size() * kChunkLength) add_chunk();
    (*this)[size_++] = std::move(element);
  }
  // Appends value-initialized elements up to `new_size`. May suspend.
  void grow_to_size(std::size_t new_size) {
    while (size_ < new_size) {
      if (size_ > 0) runtime_->check_interrupts();
      if (size_ == chunks_.size() * kChunkLength) add_chunk();
      const std::size_t count = std::min(new_size - size_, kChunkLength - size_ % kChunkLength);
      std::fill_n(&(*this)[size_], count, T());
      size_ += count;
    }
  }

  void clear() {
    size_ = std::min(size_, kChunkLength);
    while (chunks_.size() > 1) {
      chunks_.pop_back();
      runtime_->release_memory(kChunkLength * sizeof(T));
      runtime_->check_interrupts();
    }
    if constexpr (!std::is_trivially_destructible_v<T>) {
      for (std::size_t index = 0; index < size_; ++index) (*this)[index] = T();
    }
    size_ = 0;
  }

 private:
  static constexpr std::size_t kChunkLength = 256;

  [[gnu::noinline]] void add_chunk() {
    if (!chunks_.empty()) runtime_->charge_memory(kChunkLength * sizeof(T));
    chunks_.push_back(std::make_unique_for_overwrite<T[]>(kChunkLength));
  }

  StatementRuntime* runtime_;
  std::vector<std::unique_ptr<T[]>> chunks_;
  std::size_t size_ = 0;
};

// Byte strings that never move.
class ByteArena {
 public:
  explicit ByteArena(StatementRuntime& runtime) : runtime_(&runtime) {}

  // Returns the concatenation of the arguments.
  std::string_view copy_bytes(std::string_view bytes, std::string_view suffix = {});
  void clear();

 private:
  struct Chunk {
    std::unique_ptr<char[]> bytes;
    std::size_t size;
  };

  void add_chunk(std::size_t minimum_size);

  StatementRuntime* runtime_;
  std::vector<Chunk> chunks_;
  std::size_t used_size_ = 0;  // Of the last chunk.
};

// Append and restore the listed slots, in the storage encoding. The latter returns the rest.
void append_slots(std::string& output, const Value* values, std::span<const Slot> slots);
std::string_view restore_slots(std::string_view input, Value* values, std::span<const Slot> slots);

// A RowStore whose rows can be read in any order.
class RowBuffer {
 public:
  explicit RowBuffer(StatementRuntime& runtime)
      : runtime_(&runtime), store_(runtime), rows_(runtime) {}

  [[nodiscard]] std::size_t get_row_count() const { return rows_.size(); }
  [[nodiscard]] std::string_view get_row(std::size_t index) const { return rows_[index]; }
  void append_row(std::string_view row) { rows_.push_back(store_.append_row(row)); }
  void clear() {
    rows_.clear();
    store_.clear();
  }
  void serialize_rows(OperatorState& state);

 private:
  StatementRuntime* runtime_;
  RowStore store_;
  ChunkedVector<std::string_view> rows_;
};

// Like RowBuffer, but past work_mem only the positions of its rows stay in memory. A row is valid
// until the next call, which may suspend.
class SpillingRowBuffer {
 public:
  explicit SpillingRowBuffer(StatementRuntime& runtime)
      : runtime_(&runtime), store_(runtime, RowStore::Spilling::kWhenFull), positions_(runtime) {}

  [[nodiscard]] std::size_t get_row_count() const { return positions_.size(); }
  [[nodiscard]] std::string_view get_row(std::size_t index) const {
    RowStore::Position position{positions_[index].segment_index, positions_[index].offset};
    return *store_.read_row(position);
  }
  void append_row(std::string_view row) {
    add_position(store_.get_end_position());
    store_.append_row(row);
  }
  void clear() {
    positions_.clear();
    store_.clear();
  }
  void serialize_rows(OperatorState& state);

 private:
  struct PackedPosition {
    std::uint32_t segment_index;
    std::uint32_t offset;
  };

  void add_position(RowStore::Position position) {
    positions_.push_back({static_cast<std::uint32_t>(position.segment_index),
                          static_cast<std::uint32_t>(position.offset)});
  }

  StatementRuntime* runtime_;
  RowStore store_;
  ChunkedVector<PackedPosition> positions_;
};

struct HashedKey {
  HashedKey(std::string_view key_bytes, std::uint32_t key_hash)
      : bytes(key_bytes), hash(key_hash) {}
  // NOLINTBEGIN(google-explicit-constructor)
  HashedKey(std::string_view key_bytes);
  HashedKey(const std::string& key_bytes) : HashedKey(std::string_view(key_bytes)) {}
  // NOLINTEND(google-explicit-constructor)

  std::string_view bytes;
  std::uint32_t hash;
};

// A hash set of byte strings that numbers them in insertion order. Values that compare equal have
// equal key encodings, so it serves joins, grouping and DISTINCT. Insertion may suspend.
class KeyTable {
 public:
  struct Insertion {
    std::size_t index;
    bool is_new;
  };

  explicit KeyTable(StatementRuntime& runtime)
      : runtime_(&runtime), keys_(runtime), buckets_(runtime) {}

  [[nodiscard]] std::size_t get_key_count() const { return keys_.get_row_count(); }
  [[nodiscard]] std::string_view get_key(std::size_t index) const { return keys_.get_row(index); }
  // An estimate that depends only on the keys.
  [[nodiscard]] std::size_t get_size_bytes() const {
    return key_size_ + get_key_count() * (sizeof(std::string_view) + 3 * sizeof(Bucket));
  }
  [[nodiscard]] std::optional<std::size_t> find_key(HashedKey key) const;
  Insertion insert_key(HashedKey key);
  void prefetch_bucket(std::uint32_t hash) const {
    if (!buckets_.empty()) __builtin_prefetch(&buckets_[hash & (buckets_.size() - 1)]);
  }
  void clear() {
    key_size_ = 0;
    buckets_.clear();
    keys_.clear();
  }
  // Saves only the keys. Loading hashes them again.
  void serialize_keys(OperatorState& state);

 private:
  struct Bucket {
    std::uint32_t hash;
    std::uint32_t key_number;  // The key's index plus 1, or 0 in an empty bucket.
    // The bytes and the size of a short key, which spares a lookup two cache misses. Otherwise 0.
    std::uint64_t packed_key;
  };

  // Returns the index of the bucket that holds `key`, or of the empty one that would.
  [[nodiscard]] std::size_t find_bucket(std::string_view key, std::uint32_t hash) const;
  void grow_buckets();

  StatementRuntime* runtime_;
  RowBuffer keys_;
  std::size_t key_size_ = 0;       // Of all keys.
  ChunkedVector<Bucket> buckets_;  // Linear probing. The size is 0 or a power of two.
};

// Returns the first 8 bytes, big-endian, which decide most comparisons.
inline std::uint64_t load_key_prefix(std::string_view key) {
  std::array<unsigned char, sizeof(std::uint64_t)> prefix{};
  copy_short_bytes(key.substr(0, prefix.size()), reinterpret_cast<char*>(prefix.data()));
  return boost::endian::load_big_u64(prefix.data());
}

// A stable sort of encoded rows by byte-string keys, in memory. Its functions may suspend.
class RowSorter {
 public:
  explicit RowSorter(StatementRuntime& runtime)
      : runtime_(runtime), arena_(runtime), records_(runtime) {}

  // Lets the sorter discard all but the first `row_count` rows, until clear().
  void set_row_limit(std::uint64_t row_count) { row_limit_ = row_count; }
  // Returns whether a row with `key` is already known to be past the row limit.
  [[nodiscard]] bool is_past_limit(std::string_view key) const {
    return last_kept_key_ && key >= *last_kept_key_;
  }
  void add_row(std::string_view key, std::string_view row);
  void sort_rows();

  [[nodiscard]] std::size_t get_row_count() const { return records_.size(); }
  [[nodiscard]] std::string_view get_row(std::size_t index) const {
    return records_[index].get_row();
  }
  [[nodiscard]] std::string_view get_key(std::size_t index) const {
    return records_[index].get_key();
  }
  // `index` may be past the end.
  void prefetch_row(std::size_t index) const {
    if (index >= records_.size()) return;
    const Record& record = records_[index];
    __builtin_prefetch(record.bytes);
    __builtin_prefetch(record.bytes + record.key_size + record.row_size);
  }
  [[nodiscard]] std::size_t get_size_bytes() const { return size_; }
  void clear();

 private:
  struct Record {
    std::uint64_t key_prefix;
    std::uint64_t arrival_index;
    const char* bytes;  // The key, then the row.
    std::uint32_t key_size;
    std::uint32_t row_size;

    [[nodiscard]] std::string_view get_key() const { return {bytes, key_size}; }
    [[nodiscard]] std::string_view get_row() const { return {bytes + key_size, row_size}; }
  };

  struct RecordRange {
    std::size_t begin;
    std::size_t end;
    std::size_t key_offset = 0;  // Of their `key_prefix`. The keys are equal before it.
  };

  [[nodiscard]] static bool is_record_less(const Record& left, const Record& right);
  void partition_range(RecordRange range, std::vector<RecordRange>& unsorted_ranges);
  void load_prefixes(RecordRange range);
  void sort_short_range(RecordRange range);
  void discard_rows_past_limit();

  StatementRuntime& runtime_;
  ByteArena arena_;
  ChunkedVector<Record> records_;
  std::uint64_t arrival_count_ = 0;
  std::size_t size_ = 0;
  bool has_later_prefixes_ = false;  // A sort has replaced the `key_prefix` of some records.
  std::optional<std::uint64_t> row_limit_;
  std::optional<std::string_view> last_kept_key_;
};

// Frees the memory of a scratch string that an unusually large value has grown.
inline void trim_scratch_string(std::string& scratch) {
  constexpr std::size_t kMaxRetainedCapacity = 4096;
  if (scratch.capacity() > kMaxRetainedCapacity) std::string().swap(scratch);
}

}  // namespace holdfast::sql
