#include "txn/snapshot_log.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "txn/system_trees.h"

namespace holdfast {
namespace {

// An entry beyond these limits is omitted, which ends a replay there. A statement has two entries.
constexpr std::size_t kMaxEntryCount = std::size_t{1} << 18;
constexpr std::size_t kMaxInsertedKeyCount = 4096;

constexpr std::size_t kMaxUnmirroredCount = std::size_t{1} << 14;

std::uint64_t hash_key(TreeId space, std::string_view key) {
  return XXH3_64bits_withSeed(key.data(), key.size(), to_integer(space));
}

void extend_hash(std::uint64_t& hash, std::uint64_t key_hash, LockMode mode) {
  const std::array<std::uint64_t, 3> values = {hash, key_hash, to_integer(mode)};
  hash = XXH3_64bits(values.data(), sizeof(values));
}

}  // namespace

void SnapshotLog::start_replay(const MirroredAttempt& attempt) {
  has_inherited_snapshot_ = attempt.snapshot_sequence.has_value();
  mirrored_count_ = attempt.snapshot_log.size() / sizeof(Entry);
  entries_.resize(mirrored_count_);
  if (!entries_.empty())
    std::memcpy(entries_.data(), attempt.snapshot_log.data(), mirrored_count_ * sizeof(Entry));
}

void SnapshotLog::add_lock(const LockRequest& request) {
  // The number of requests for a plan's table locks depends on caches and on contention.
  if (!is_enabled_ || (request.space == kTableLockSpace && request.mode <= LockMode::kRowExclusive))
    return;
  std::uint64_t key_hash = hash_key(request.space, request.target.begin);
  if (request.target.kind != LockTarget::Kind::kKey) {
    key_hash = XXH3_64bits_withSeed(request.target.end.data(), request.target.end.size(), key_hash);
  } else if (has_inserted_key(key_hash)) {
    return;
  }
  extend_hash(lock_hash_, key_hash, request.mode);
  ++row_lock_count_;
}

void SnapshotLog::add_table_lock(TreeId table_id, LockMode mode) {
  extend_hash(lock_hash_, to_integer(table_id), mode);
}

void SnapshotLog::add_session_lock(std::string_view key, LockMode mode) {
  extend_hash(session_lock_hash_, hash_key(kAdvisoryLockSpace, key), mode);
}

void SnapshotLog::add_inserted_key(TreeId tree_id, std::string_view key) {
  if (routine_depth_ == 0 || inserted_keys_.size() == kMaxInsertedKeyCount) return;
  if (inserted_keys_.empty()) inserted_indexes_.clear();
  if (inserted_indexes_.size() == 2 * kMaxInsertedKeyCount) {
    absl::erase_if(inserted_indexes_,
                   [this](const auto& entry) { return !has_inserted_key(entry.first); });
  }
  const std::uint64_t key_hash = hash_key(tree_id, key);
  if (has_inserted_key(key_hash)) return;
  inserted_indexes_[key_hash] = inserted_keys_.size();
  inserted_keys_.push_back(key_hash);
}

bool SnapshotLog::has_inserted_key(std::uint64_t key_hash) const {
  if (inserted_keys_.empty()) return false;
  const auto entry = inserted_indexes_.find(key_hash);
  return entry != inserted_indexes_.end() && entry->second < inserted_keys_.size() &&
         inserted_keys_[entry->second] == key_hash;
}

void SnapshotLog::observe_commit(CommitSequence sequence) {
  observed_sequence_ = std::max(observed_sequence_, sequence);
}

void SnapshotLog::enter_routine(CommitSequence caller_sequence) {
  if (routine_depth_++ == 0) outer_sequence_ = caller_sequence;
}

void SnapshotLog::leave_routine() { --routine_depth_; }

std::optional<CommitSequence> SnapshotLog::find_outer_sequence() const {
  return routine_depth_ > 0 ? std::optional(outer_sequence_) : std::nullopt;
}

void SnapshotLog::choose_snapshot(CommitSequence new_sequence,
                                  absl::FunctionRef<bool(CommitSequence)> restore) {
  // The earlier attempt may have run more statements under the same locks, as in the handler of a
  // subtransaction that this one has not rolled back.
  std::size_t index = next_index_;
  while (index > 0 && index < entries_.size() && entries_[index].hash != get_hash() &&
         entries_[index].hash == entries_[index - 1].hash)
    ++index;
  if (index < entries_.size()) {
    const Entry entry = entries_[index];
    if (entry.hash == get_hash() && entry.sequence >= observed_sequence_ &&
        restore(entry.sequence)) {
      next_index_ = index + 1;
      return;
    }
  }
  end_replay();
  has_lost_snapshot_ |= needs_replay_;
  append_entry(new_sequence);
}

void SnapshotLog::add_pending_snapshot() {
  if (append_entry({})) ++pending_count_;
}

void SnapshotLog::set_pending_snapshots(CommitSequence sequence) {
  for (; pending_count_ > 0; --pending_count_) entries_[get_complete_count()].sequence = sequence;
}

bool SnapshotLog::append_entry(CommitSequence sequence) {
  if (has_lost_snapshot_ || entries_.size() == kMaxEntryCount) return false;
  entries_.push_back({get_hash(), sequence});
  next_index_ = entries_.size();
  return true;
}

SnapshotLog::Position SnapshotLog::get_position() const {
  return {next_index_, inserted_keys_.size(), row_lock_count_, lock_hash_};
}

void SnapshotLog::roll_back_to(const Position& position) {
  truncate_entries(position.entry_count);
  inserted_keys_.resize(position.inserted_key_count);
  row_lock_count_ = position.row_lock_count;
  lock_hash_ = position.lock_hash;
}

void SnapshotLog::roll_back_subtransaction(const Position& position) {
  if (row_lock_count_ != position.row_lock_count) return roll_back_to(position);
  inserted_keys_.resize(position.inserted_key_count);
  extend_hash(lock_hash_, 0, {});  // A restart in which it succeeds has other writes.
}

void SnapshotLog::end_replay() { truncate_entries(next_index_); }

void SnapshotLog::truncate_entries(std::size_t count) {
  if (count >= entries_.size()) return;
  pending_count_ -= std::min(pending_count_, entries_.size() - count);
  entries_.resize(count);
  next_index_ = count;
  has_unmirrored_truncation_ |= count < mirrored_count_;
  mirrored_count_ = std::min(mirrored_count_, count);
}

bool SnapshotLog::is_mirroring_due() const {
  return get_complete_count() - mirrored_count_ >= kMaxUnmirroredCount;
}

void SnapshotLog::mirror_entries(AttemptTable& attempts, SessionId session_id) {
  if (!has_unmirrored_changes()) return;
  // A new primary retains the versions from that snapshot on.
  if (!has_inherited_snapshot_) attempts.set_snapshot(session_id, outer_sequence_);
  const std::string_view bytes(reinterpret_cast<const char*>(entries_.data()),
                               get_complete_count() * sizeof(Entry));
  const std::size_t offset = mirrored_count_ * sizeof(Entry);
  attempts.change_log(session_id,
                      {bytes.size(), offset, bytes.substr(offset), AttemptLogKind::kSnapshots});
  mirrored_count_ = get_complete_count();
  has_unmirrored_truncation_ = false;
}

}  // namespace holdfast
