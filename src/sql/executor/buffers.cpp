#include "sql/executor/buffers.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <array>
#include <bit>

#include "sql/executor/operator_state.h"
#include "sql/types/storage_encoding.h"

namespace holdfast::sql {
namespace {

constexpr std::size_t kFirstArenaChunkSize = 2048;
constexpr std::size_t kMaxArenaChunkSize = std::size_t{64} << 10;
constexpr std::size_t kInitialBucketCount = 16;
// A smaller table grows faster, because its rehashing costs more than its memory.
constexpr std::size_t kMinDoubledBucketCount = 4096;
// Fewer rows than this are not worth a sort to discard them.
constexpr std::uint64_t kMinDiscardedRowCount = 128;
constexpr int kRadixBitCount = 8;
constexpr std::size_t kRadix = std::size_t{1} << kRadixBitCount;
constexpr std::size_t kMaxComparisonSortSize = 64;
constexpr std::size_t kRecordsPerCheck = 16;
constexpr std::size_t kSwapPrefetchDistance = 4;
constexpr std::size_t kKeyPrefetchDistance = 16;
constexpr std::size_t kMaxUncheckedKeySize = 1024;

// Returns a different number for each key that fits into one, and 0 for all others.
std::uint64_t pack_short_key(std::string_view key) {
  if (key.size() >= sizeof(std::uint64_t)) return 0;
  std::uint64_t packed_key = 1;  // Its final position encodes the size.
  for (const char byte : key) packed_key = packed_key << 8 | static_cast<std::uint8_t>(byte);
  return packed_key;
}

// The hash differs between processes, which affects only the probe order.
std::uint32_t hash_key(std::string_view key) {
  const std::uint64_t packed_key = pack_short_key(key);
  return static_cast<std::uint32_t>(packed_key != 0
                                        ? absl::HashOf(packed_key)
                                        : absl::HashOf(absl::string_view(key.data(), key.size())));
}

}  // namespace

std::string_view ByteArena::copy_bytes(std::string_view bytes, std::string_view suffix) {
  const std::size_t size = bytes.size() + suffix.size();
  if (chunks_.empty()) add_chunk(kFirstArenaChunkSize);
  if (size > chunks_.back().size - used_size_) {
    add_chunk(std::max(size, std::min(2 * chunks_.back().size, kMaxArenaChunkSize)));
  }
  char* copy = chunks_.back().bytes.get() + used_size_;
  used_size_ += size;
  copy_short_bytes(bytes, copy);
  copy_short_bytes(suffix, copy + bytes.size());
  return {copy, size};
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

std::string_view restore_slots(std::string_view input, Value* values, std::span<const Slot> slots) {
  for (const Slot slot : slots) read_stored_value(input, values[slot]);
  return input;
}

void RowBuffer::serialize_rows(OperatorState& state) {
  store_.serialize_rows(state);
  if (!state.is_loading()) return;
  for (RowStore::Position position; const auto row = store_.read_row(position);) {
    runtime_->check_interrupts();
    rows_.push_back(*row);
  }
}

void SpillingRowBuffer::serialize_rows(OperatorState& state) {
  store_.serialize_rows(state);
  if (!state.is_loading()) return;
  for (RowStore::Position position, next; store_.read_row(next); position = next) {
    runtime_->check_interrupts();
    add_position(position);
  }
}

HashedKey::HashedKey(std::string_view key_bytes) : bytes(key_bytes), hash(hash_key(key_bytes)) {}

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

std::optional<std::size_t> KeyTable::find_key(HashedKey key) const {
  if (buckets_.empty()) return std::nullopt;
  const Bucket bucket = buckets_[find_bucket(key.bytes, key.hash)];
  if (bucket.key_number == 0) return std::nullopt;
  return bucket.key_number - 1;
}

KeyTable::Insertion KeyTable::insert_key(HashedKey hashed_key) {
  if (2 * get_key_count() >= buckets_.size()) grow_buckets();
  const auto [key, hash] = hashed_key;
  Bucket& bucket = buckets_[find_bucket(key, hash)];
  const bool is_new = bucket.key_number == 0;
  if (is_new) {
    keys_.append_row(key);
    key_size_ += key.size();
    bucket = {hash, static_cast<std::uint32_t>(get_key_count()), pack_short_key(key)};
  }
  return {bucket.key_number - 1, is_new};
}

void KeyTable::serialize_keys(OperatorState& state) {
  keys_.serialize_rows(state);
  if (!state.is_loading() || get_key_count() == 0) return;
  buckets_.grow_to_size(std::bit_ceil(2 * get_key_count()));
  for (std::uint32_t index = 0; index < get_key_count(); ++index) {
    runtime_->check_interrupts();
    const std::string_view key = get_key(index);
    key_size_ += key.size();
    const std::uint32_t hash = hash_key(key);
    buckets_[find_bucket(key, hash)] = {hash, index + 1, pack_short_key(key)};
  }
}

void KeyTable::grow_buckets() {
  if (buckets_.empty()) return buckets_.grow_to_size(kInitialBucketCount);
  ChunkedVector<Bucket> old_buckets = std::exchange(buckets_, ChunkedVector<Bucket>(*runtime_));
  buckets_.grow_to_size(old_buckets.size() *
                        (old_buckets.size() < kMinDoubledBucketCount ? 16 : 2));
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
  size_ += sizeof(Record) + key.size() + row.size();
  records_.push_back({.key_prefix = load_key_prefix(key),
                      .arrival_index = arrival_count_++,
                      .bytes = arena_.copy_bytes(key, row).data(),
                      .key_size = static_cast<std::uint32_t>(key.size()),
                      .row_size = static_cast<std::uint32_t>(row.size())});
  if (row_limit_ && records_.size() / 2 > std::max(*row_limit_, kMinDiscardedRowCount)) {
    discard_rows_past_limit();
  }
}

inline bool RowSorter::is_record_less(const Record& left, const Record& right) {
  if (left.key_prefix != right.key_prefix) return left.key_prefix < right.key_prefix;
  // Reading the keys is a cache miss, and needless if one of them ends within the prefix.
  if (std::min(left.key_size, right.key_size) > sizeof(left.key_prefix)) {
    if (const int order = left.get_key().compare(right.get_key()); order != 0) return order < 0;
  } else if (left.key_size != right.key_size) {
    return left.key_size < right.key_size;
  }
  return left.arrival_index < right.arrival_index;
}

void RowSorter::sort_rows() {
  if (std::exchange(has_later_prefixes_, false)) load_prefixes({0, records_.size()});
  const auto is_less = [this](const Record& left, const Record& right) {
    runtime_.check_interrupts();
    return is_record_less(left, right);
  };
  if (std::is_sorted(records_.begin(), records_.end(), is_less)) return;
  if (records_.size() <= kMaxComparisonSortSize) return sort_short_range({0, records_.size()});
  for (std::vector<RecordRange> ranges = {{0, records_.size()}}; !ranges.empty();) {
    const RecordRange range = ranges.back();
    ranges.pop_back();
    partition_range(range, ranges);
  }
}

// One pass of an in-place radix sort, on the highest bits in which the key prefixes differ.
void RowSorter::partition_range(RecordRange range, std::vector<RecordRange>& unsorted_ranges) {
  std::uint64_t differing_bits = 0;
  const std::uint64_t first_prefix = records_[range.begin].key_prefix;
  for (std::size_t index = range.begin; index < range.end; ++index) {
    if (index % kRecordsPerCheck == 0) runtime_.check_interrupts();
    differing_bits |= records_[index].key_prefix ^ first_prefix;
  }
  if (differing_bits == 0) {
    range.key_offset += sizeof(first_prefix);
    has_later_prefixes_ = true;
    load_prefixes(range);
    return unsorted_ranges.push_back(range);
  }
  const int shift = std::max(static_cast<int>(std::bit_width(differing_bits)) - kRadixBitCount, 0);
  const auto get_digit = [shift](const Record& record) {
    return (record.key_prefix >> shift) % kRadix;
  };

  // The part of each digit's bucket that does not hold its final records yet.
  std::array<RecordRange, kRadix> buckets{};
  for (std::size_t index = range.begin; index < range.end; ++index) {
    if (index % kRecordsPerCheck == 0) runtime_.check_interrupts();
    ++buckets[get_digit(records_[index])].end;
  }
  for (std::size_t begin = range.begin; RecordRange & bucket : buckets) {
    bucket = {begin, begin + bucket.end};
    begin = bucket.end;
  }
  for (const RecordRange& bucket : buckets) {
    // Each swap puts one record into its bucket. Moving on makes the next swap independent of it.
    for (std::size_t source_index = bucket.begin; bucket.begin < bucket.end; ++source_index) {
      if (source_index == bucket.end) source_index = bucket.begin;
      Record& record = records_[source_index];
      const std::size_t index = buckets[get_digit(record)].begin++;
      if (index % kRecordsPerCheck == 0) runtime_.check_interrupts();
      __builtin_prefetch(&records_[std::min(index + kSwapPrefetchDistance, range.end - 1)]);
      std::swap(record, records_[index]);
    }
  }
  for (std::size_t begin = range.begin; const RecordRange& bucket : buckets) {
    const RecordRange sorted_bucket = {std::exchange(begin, bucket.end), bucket.end,
                                       range.key_offset};
    if (sorted_bucket.end - sorted_bucket.begin > kMaxComparisonSortSize) {
      unsorted_ranges.push_back(sorted_bucket);
    } else if (sorted_bucket.end - sorted_bucket.begin > 1) {
      sort_short_range(sorted_bucket);
    }
  }
}

// Past the end of all keys, the prefixes continue with what is_record_less() compares last.
void RowSorter::load_prefixes(RecordRange range) {
  constexpr int kArrivalBitCount = 35;
  bool has_key_bytes = range.key_offset == 0;
  for (std::size_t index = range.begin; index < range.end && !has_key_bytes; ++index) {
    if (index % kRecordsPerCheck == 0) runtime_.check_interrupts();
    has_key_bytes = records_[index].key_size > range.key_offset;
  }
  for (std::size_t index = range.begin; index < range.end; ++index) {
    if (index % kRecordsPerCheck == 0) runtime_.check_interrupts();
    Record& record = records_[index];
    if (has_key_bytes) {
      __builtin_prefetch(records_[std::min(index + kKeyPrefetchDistance, range.end - 1)].bytes);
      record.key_prefix = load_key_prefix(
          record.get_key().substr(std::min<std::size_t>(range.key_offset, record.key_size)));
    } else {
      record.key_prefix = std::uint64_t{record.key_size} << kArrivalBitCount | record.arrival_index;
    }
  }
}

void RowSorter::sort_short_range(RecordRange range) {
  const auto begin = records_.begin() + static_cast<std::ptrdiff_t>(range.begin);
  std::array<Record, kMaxComparisonSortSize> storage;
  const std::span records = std::span(storage).first(range.end - range.begin);
  std::copy_n(begin, records.size(), records.begin());
  std::ranges::sort(records, [this](const Record& left, const Record& right) {
    if (left.key_size > kMaxUncheckedKeySize) [[unlikely]]
      runtime_.check_interrupts();
    return is_record_less(left, right);
  });
  std::copy(records.begin(), records.end(), begin);
  runtime_.check_interrupts();
}

void RowSorter::discard_rows_past_limit() {
  sort_rows();
  ByteArena old_arena = std::exchange(arena_, ByteArena(runtime_));
  ChunkedVector<Record> old_records = std::exchange(records_, ChunkedVector<Record>(runtime_));
  size_ = 0;
  for (std::size_t index = 0; index < *row_limit_; ++index) {
    Record record = old_records[index];
    size_ += sizeof(Record) + record.key_size + record.row_size;
    record.bytes = arena_.copy_bytes({record.bytes, record.key_size + record.row_size}).data();
    records_.push_back(record);
    last_kept_key_ = record.get_key();
    runtime_.check_interrupts();
  }
  old_records.clear();
  old_arena.clear();
}

void RowSorter::clear() {
  arrival_count_ = 0;
  has_later_prefixes_ = false;
  size_ = 0;
  row_limit_.reset();
  last_kept_key_.reset();
  records_.clear();
  arena_.clear();
}

}  // namespace holdfast::sql
