#include "sql/executor/unlocked_reads.h"

#include <absl/functional/function_ref.h>

#include <chrono>
#include <optional>
#include <string>
#include <utility>

#include "common/digest.h"
#include "common/encoding.h"
#include "sql/distribution/membership.h"

namespace holdfast::sql {
namespace {

constexpr std::size_t kMaxBatchSize = std::size_t{64} << 10;
// Unlike NOWAIT, a short wait lets a request pass those that wait for its own transaction.
constexpr std::chrono::milliseconds kValidationLockTimeout{20};

struct Batch {
  std::vector<UnlockedRange> ranges;
  std::uint64_t hash_sum = 0;
};

// Calls `function` with another DataAccess of the same transaction.
void call_with_access(DataAccess& access, const AccessOptions& options,
                      absl::FunctionRef<void(DataAccess&)> function) {
  access.run_on_write_thread([&]() HOLDFAST_ON_WRITE_THREAD {
    DataAccess other_access(access.get_manager(), access.get_session_id(), access.get_interrupts(),
                            options);
    function(other_access);
  });
}

// Ignores the transaction's own writes, which it may still add or roll back. Without a
// `snapshot_sequence`, reads the latest snapshot.
AccessOptions make_committed_view(std::optional<CommitSequence> snapshot_sequence) {
  return {.snapshot_sequence = snapshot_sequence, .write_id_limit = WriteId{}};
}

std::uint64_t sum_entry_hashes(std::span<const UnlockedRange> ranges, DataAccess& view) {
  std::uint64_t sum = 0;
  for (const UnlockedRange& range : ranges) {
    Scanner scanner(view.get_reader(), range.tree_id, range.keys, ScanDirection::kForward,
                    ReadMode::kSnapshot);
    while (const Entry* entry = scanner.read_next()) {
      Digest digest;
      digest.add_values(range.tree_id, entry->key, entry->value);
      sum += digest.get_hash();
    }
  }
  return sum;
}

KeyRange make_single_key_range(std::string_view key) {
  return {std::string(key), get_next_key(key)};
}

[[noreturn]] void throw_validation_failure() {
  throw SqlException(
      {.sqlstate = sqlstate::kSerializationFailure,
       .message = "could not serialize access due to a concurrent change below a view",
       .hint = "The transaction might succeed if retried."});
}

void lock_ranges(std::span<const std::string_view> batches, DataAccess& access) try {
  for (const std::string_view bytes : batches) {
    for (const UnlockedRange& range : decode_value<Batch>(bytes).ranges) {
      access.check_interrupts();
      access.get_locks().lock_range(range.tree_id, range.keys, LockMode::kForShare);
    }
  }
} catch (const SqlException& exception) {
  const SqlState code = exception.get_error().sqlstate;
  if (code != sqlstate::kLockNotAvailable && code != sqlstate::kDeadlockDetected) throw;
  throw_validation_failure();
}

}  // namespace

void UnlockedReadSet::add_range(TreeId tree_id, const KeyRange& keys) {
  KeyRange range{std::string(truncate_bound(keys.begin))};
  if (keys.end) range.end = truncate_bound(*keys.end);
  has_reads_ = true;
  if (range.is_empty()) return;
  batch_size_ += sizeof(UnlockedRange) + range.begin.size() + (range.end ? range.end->size() : 0);
  ranges_.push_back({tree_id, std::move(range)});
  if (batch_size_ >= kMaxBatchSize) flush_batch();
}

void UnlockedReadSet::add_key(TreeId tree_id, std::string_view key) {
  add_range(tree_id, make_single_key_range(key));
}

void UnlockedReadSet::use_latest_version(TreeId tree_id, std::string_view key) {
  const UnlockedRange range{tree_id, make_single_key_range(key)};
  DataAccess& access = runtime_.get_access();
  call_with_access(
      access, make_committed_view(access.get_reader().get_snapshot_sequence()),
      [&](DataAccess& view) { hash_correction_ -= sum_entry_hashes({&range, 1}, view); });
  call_with_access(access, make_committed_view(std::nullopt), [&](DataAccess& view) {
    hash_correction_ += sum_entry_hashes({&range, 1}, view);
  });
}

void UnlockedReadSet::flush_batch() {
  DataAccess& access = runtime_.get_access();
  Batch batch{.hash_sum = hash_correction_};
  call_with_access(access, make_committed_view(access.get_reader().get_snapshot_sequence()),
                   [&](DataAccess& view) { batch.hash_sum += sum_entry_hashes(ranges_, view); });
  batch.ranges = std::exchange(ranges_, {});
  batch_size_ = 0;
  hash_correction_ = 0;
  runtime_.get_context().session.add_unlocked_reads(encode_value(batch));
}

bool UnlockedReadSet::flush_last_batch() {
  flush_batch();
  return std::exchange(has_reads_, false);
}

void validate_unlocked_reads(std::span<const std::string_view> batches, bool has_writes,
                             DataAccess& access) {
  if (has_writes) {
    call_with_access(access, {.lock_timeout = kValidationLockTimeout},
                     [&](DataAccess& locking_access) { lock_ranges(batches, locking_access); });
  }
  std::uint64_t difference = 0;
  bool has_passed_prepared_write = false;
  call_with_access(access, make_committed_view(std::nullopt), [&](DataAccess& view) {
    for (const std::string_view bytes : batches) {
      const auto batch = decode_value<Batch>(bytes);
      difference += batch.hash_sum - sum_entry_hashes(batch.ranges, view);
    }
    has_passed_prepared_write = view.has_hidden_prepared_version() && read_membership(view);
  });
  if (difference != 0) throw_validation_failure();
  // In a distributed database, its commit may already be visible on another pair.
  if (has_passed_prepared_write && !has_writes)
    validate_unlocked_reads(batches, /*has_writes=*/true, access);
}

}  // namespace holdfast::sql
