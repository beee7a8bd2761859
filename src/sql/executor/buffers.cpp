#include "sql/executor/buffers.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "sql/types/storage_encoding.h"

namespace holdfast::sql {
namespace {

constexpr std::size_t kFirstArenaChunkSize = 2048;
constexpr std::size_t kMaxArenaChunkSize = std::size_t{64} << 10;
constexpr std::size_t kInitialBucketCount = 16;
// Fewer rows than this are not worth a sort to discard them.
constexpr std::uint64_t kMinDiscardedRowCount = 128;

// The hash differs between processes, which affects only the probe order.
std::uint32_t hash_key(std::string_view key) {
  return static_cast<std::uint32_t>(absl::Hash<std::string_view>()(key));
}

// Returns a different number for each key that fits into one, and 0 for all others.
std::uint64_t pack_short_key(std::string_view key) {
  if (key.size() >= sizeof(std::uint64_t)) return 0;
  std::uint64_t packed_key = 1;  // Its final position encodes the size.
  for (const char byte : key) packed_key = packed_key << 8 | static_cast<std::uint8_t>(byte);
  return packed_key;
}

}  // namespace

std::string_view ByteArena::copy_bytes(std::string_view bytes) {
  if (chunks_.empty()) add_chunk(kFirstArenaChunkSize);
  if (bytes.size() > chunks_.back().size - used_size_) {
    add_chunk(std::max(bytes.size(), std::min(2 * chunks_.back().size, kMaxArenaChunkSize)));
  }
  char* copy = chunks_.back().bytes.get() + used_size_;
  used_size_ += bytes.copy(copy, bytes.size());
  return {copy, bytes.size()};
}

void ByteArena::add_chunk(std::size_t minimum_size) {
  if (!chunks_.empty()) runtime_->charge_memory(minimum_size);
  chunks_.push_back({std::make_unique_for_overwrite<char[]>(minimum_size), minimum_size});
  used_size_ = 0;
}

void ByteArena::clear() {
  used_size_ = 0;
  while (chunks_.size() > 1) {
    runtime_->release_memory(chunks_.back().size);
    chunks_.pop_back();
    runtime_->check_interrupts();
  }
}

void append_slots(std::string& output, const Value* values, std::span<const Slot> slots) {
  for (const Slot slot : slots) append_stored_value(output, values[slot]);
}

void restore_slots(std::string_view input, Value* values, std::span<const Slot> slots) {
  for (const Slot slot : slots) read_stored_value(input, values[slot]);
}

std::size_t KeyTable::find_bucket(std::string_view key, std::uint32_t hash) const {
  const std::size_t mask = buckets_.size() - 1;
  const std::uint64_t packed_key = pack_short_key(key);
  for (std::size_t index = hash & mask;; index = (index + 1) & mask) {
    const Bucket bucket = buckets_[index];
    if (bucket.key_number == 0) return index;
    if (bucket.hash == hash && bucket.packed_key == packed_key &&
        (packed_key != 0 || keys_.get_row(bucket.key_number - 1) == key)) {
      return index;
    }
  }
}

std::optional<std::size_t> KeyTable::find_key(std::string_view key) const {
  if (buckets_.empty()) return std::nullopt;
  const Bucket bucket = buckets_[find_bucket(key, hash_key(key))];
  if (bucket.key_number == 0) return std::nullopt;
  return bucket.key_number - 1;
}

KeyTable::Insertion KeyTable::insert_key(std::string_view key) {
  if (2 * get_key_count() >= buckets_.size()) grow_buckets();
  const std::uint32_t hash = hash_key(key);
  Bucket& bucket = buckets_[find_bucket(key, hash)];
  const bool is_new = bucket.key_number == 0;
  if (is_new) {
    keys_.append_row(key);
    bucket = {hash, static_cast<std::uint32_t>(get_key_count()), pack_short_key(key)};
  }
  return {bucket.key_number - 1, is_new};
}

void KeyTable::grow_buckets() {
  if (buckets_.empty()) {
    while (buckets_.size() < kInitialBucketCount) buckets_.push_back({});
    return;
  }
  ChunkedVector<Bucket> old_buckets = std::exchange(buckets_, ChunkedVector<Bucket>(*runtime_));
  while (buckets_.size() < 2 * old_buckets.size()) {
    buckets_.push_back({});
    runtime_->check_interrupts();
  }
  const std::size_t mask = buckets_.size() - 1;
  for (const Bucket& bucket : old_buckets) {
    runtime_->check_interrupts();
    if (bucket.key_number == 0) continue;
    std::size_t index = bucket.hash & mask;
    while (buckets_[index].key_number != 0) index = (index + 1) & mask;
    buckets_[index] = bucket;
  }
  old_buckets.clear();
}

void RowSorter::add_row(std::string_view key, std::string_view row) {
  std::array<unsigned char, sizeof(std::uint64_t)> prefix{};
  key.copy(reinterpret_cast<char*>(prefix.data()), prefix.size());
  record_bytes_.assign(key).append(row);
  records_.push_back({.key_prefix = boost::endian::load_big_u64(prefix.data()),
                      .arrival_index = arrival_count_++,
                      .bytes = arena_.copy_bytes(record_bytes_).data(),
                      .key_size = static_cast<std::uint32_t>(key.size()),
                      .row_size = static_cast<std::uint32_t>(row.size())});
  if (row_limit_ && records_.size() / 2 > std::max(*row_limit_, kMinDiscardedRowCount)) {
    discard_rows_past_limit();
  }
}

void RowSorter::sort_rows() {
  constexpr unsigned kComparisonsPerCheck = 16;
  unsigned comparison_count = 0;
  const auto is_less = [&](const Record& left, const Record& right) {
    if (++comparison_count % kComparisonsPerCheck == 0) runtime_.check_interrupts();
    if (left.key_prefix != right.key_prefix) return left.key_prefix < right.key_prefix;
    const int order = left.get_key().compare(right.get_key());
    return order != 0 ? order < 0 : left.arrival_index < right.arrival_index;
  };
  if (!std::is_sorted(records_.begin(), records_.end(), is_less)) {
    std::sort(records_.begin(), records_.end(), is_less);
  }
}

void RowSorter::discard_rows_past_limit() {
  sort_rows();
  ByteArena old_arena = std::exchange(arena_, ByteArena(runtime_));
  ChunkedVector<Record> old_records = std::exchange(records_, ChunkedVector<Record>(runtime_));
  for (std::size_t index = 0; index < *row_limit_; ++index) {
    Record record = old_records[index];
    record.bytes = arena_.copy_bytes({record.bytes, record.key_size + record.row_size}).data();
    records_.push_back(record);
    last_kept_key_ = record.get_key();
    runtime_.check_interrupts();
  }
  old_records.clear();
  old_arena.clear();
}

void RowSorter::clear() {
  row_limit_.reset();
  last_kept_key_.reset();
  records_.clear();
  arena_.clear();
  trim_scratch_string(record_bytes_);
}

}  // namespace holdfast::sql
