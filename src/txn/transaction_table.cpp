#include "txn/transaction_table.h"

#include <algorithm>
#include <bit>
#include <mutex>
#include <utility>

#include "common/check.h"
#include "txn/system_trees.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxPurgeSearchLength = 1024;
// For one key and one step. A restarted statement has far fewer versions of a key.
constexpr std::size_t kMaxDiscardCount = 256;
// One write set in 2 to this power has the next higher level.
constexpr int kBitCountPerSkipLevel = 4;
// A skip pointer that saves fewer steps is not stored.
constexpr std::size_t kMinSkipStepCount = 8;

// Hashes the id, because the ids of one transaction can have any stride.
int get_skip_level(WriteId write_id) {
  constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  const std::uint64_t hash = to_integer(write_id) * kMultiplier;
  return std::countl_zero((hash ^ (hash >> 32)) * kMultiplier) / kBitCountPerSkipLevel;
}

}  // namespace

Transaction& TransactionTable::get_transaction(SessionId session_id) {
  Transaction* transaction = transactions_.find_value(session_id);
  HOLDFAST_CHECK(transaction != nullptr);
  return *transaction;
}

std::string_view TransactionTable::skip_rolled_back_versions(TreeId tree_id, std::string_view key,
                                                             std::string_view entry) const {
  while (!entry.empty()) {
    const Version version = decode_version(entry);
    const WriteSet* write_set = find_write_set(version.write_id);
    if (write_set == nullptr) return version.is_tombstone ? std::string_view() : entry;
    if (!write_set->is_undone()) break;
    entry = skip_versions_in_same_state(*write_set, tree_id, key);
  }
  return entry;
}

// A rollback or a reservation takes the newest versions of a transaction, so the versions between
// two that have the same state have it too.
const WriteSet* TransactionTable::find_skip_target(const WriteSet& write_set, TreeId tree_id,
                                                   std::string_view key) const {
  ++visit_count_;
  const std::optional<WriteId> target_id = write_set.find_skip_pointer(tree_id, key);
  const WriteSet* target = target_id ? find_write_set(*target_id) : nullptr;
  return target != nullptr && target->state == write_set.state ? target : nullptr;
}

std::string_view TransactionTable::skip_versions_in_same_state(const WriteSet& write_set,
                                                               TreeId tree_id,
                                                               std::string_view key) const {
  const WriteSet* oldest = &write_set;
  while (const WriteSet* target = find_skip_target(*oldest, tree_id, key)) oldest = target;
  return oldest->find_previous_entry(tree_id, key);
}

void TransactionTable::add_skip_pointer(WriteSet& write_set, const UndoRecord& record) const {
  const int level = get_skip_level(write_set.id);
  if (level == 0 || write_set.state == WriteState::kPublished) return;
  const auto find_writer = [&](std::string_view entry) -> const WriteSet* {
    const WriteSet* writer =
        entry.empty() ? nullptr : find_write_set(decode_version(entry).write_id);
    return writer != nullptr && writer->transaction_id == write_set.transaction_id &&
                   writer->state == write_set.state
               ? writer
               : nullptr;
  };
  const WriteSet* target = find_writer(record.previous_entry);
  std::size_t step_count = 0;
  for (; target != nullptr && get_skip_level(target->id) < level; ++step_count) {
    const WriteSet* next = find_skip_target(*target, record.tree_id, record.key);
    target = next != nullptr ? next
                             : find_writer(target->find_previous_entry(record.tree_id, record.key));
  }
  // Descending ids rule out a cycle if a command writes a key again after a nested one.
  if (target != nullptr && target->id < write_set.id && step_count >= kMinSkipStepCount)
    write_set.add_skip_pointer(record.tree_id, record.key, target->id);
}

void TransactionTable::open_write_set(WriteId write_id, SessionId session_id,
                                      SavepointNumber savepoint_number) {
  const Transaction* transaction = find_transaction(session_id);
  HOLDFAST_CHECK(transaction == nullptr || !transaction->is_committing());
  // The session still holds the lock on the transaction id of its reserved write sets.
  const auto reservation = reservations_.find(session_id);
  const WriteId transaction_id = transaction != nullptr ? transaction->id
                                 : reservation != reservations_.end()
                                     ? reservation->second.write_sets.back()->transaction_id
                                     : write_id;
  restore_write_set(
      std::make_shared<WriteSet>(WriteSetHeader{.id = write_id,
                                                .transaction_id = transaction_id,
                                                .session_id = session_id,
                                                .savepoint_number = savepoint_number}));
}

void TransactionTable::restore_write_set(std::shared_ptr<WriteSet> write_set) {
  write_set->capture_number_ = capture_number_;
  write_set->seen_change_count_ = deferred_change_count_;
  index_.insert_write_set(write_set);
  memory_size_ += write_set->get_memory_size();
  checkpoint_size_ += write_set->get_checkpoint_size();
  if (write_set->has_written_system_tree(kCatalogTree)) ++catalog_writer_count_;
  if (write_set->state == WriteState::kRolledBack) return;
  if (write_set->state == WriteState::kReserved) {
    Reservation& reservation = reservations_[write_set->session_id];
    reservation.add_range({write_set->id, write_set->id, write_set->get_memory_size()});
    reservation.write_sets.push_back(std::move(write_set));
    return;
  }
  if (write_set->state == WriteState::kPublished) {
    restored_write_sets_.emplace(write_set->commit_sequence, write_set);
    retained_size_ += write_set->get_memory_size();
    return;
  }
  if (write_set->state == WriteState::kCommitting &&
      find_transaction(write_set->session_id) == nullptr) {
    const PendingCommit commit{write_set->commit_sequence, write_set->session_id};
    pending_commits_.insert(std::ranges::upper_bound(pending_commits_, commit), commit);
  }
  add_to_transaction(std::move(write_set));
}

void TransactionTable::add_to_transaction(std::shared_ptr<WriteSet> write_set) {
  Transaction& transaction = transactions_.get_or_create_value(write_set->session_id);
  if (!transaction.write_sets.empty()) {
    write_set->inherit_bulk_insert(*transaction.write_sets.back());
  } else {
    transaction.id = write_set->transaction_id;
    transaction.state = write_set->state;
  }
  transaction.last_write_id = write_set->id;
  write_set->preceding_size_ = transaction.memory_size;
  write_set->preceding_tree_mask_ = transaction.system_tree_mask;
  transaction.memory_size += write_set->get_memory_size();
  transaction.system_tree_mask |= write_set->system_tree_mask;
  add_key_changes(transaction, write_set->key_change_mask);
  transaction.write_sets.push_back(std::move(write_set));
}

void TransactionTable::erase_transaction(SessionId session_id) {
  for (std::uint64_t mask = get_transaction(session_id).key_change_mask; mask != 0;
       mask &= mask - 1) {
    --key_changer_counts_[std::countr_zero(mask)];
  }
  written_size_ -= get_transaction(session_id).written_size;
  if (const auto tree_id = get_transaction(session_id).recorded_tree_id)
    stop_recording_inserts(*tree_id);
  transactions_.erase_value(session_id);
}

void TransactionTable::record_inserts_until_end(SessionId session_id, TreeId tree_id,
                                                std::size_t max_transaction_size) {
  start_recording_inserts(tree_id, max_transaction_size);
  if (const auto previous_id = std::exchange(get_transaction(session_id).recorded_tree_id, tree_id))
    stop_recording_inserts(*previous_id);
}

bool TransactionTable::has_open_writes(SessionId session_id, WriteId first_write_id) const {
  const Transaction* transaction = find_transaction(session_id);
  return transaction != nullptr && transaction->last_write_id >= first_write_id;
}

std::set<SessionId> TransactionTable::list_writing_sessions() const {
  const std::vector<SessionId> open_ids = transactions_.list_ids();
  std::set<SessionId> session_ids(open_ids.begin(), open_ids.end());
  for (const auto& [session_id, reservation] : reservations_) session_ids.insert(session_id);
  return session_ids;
}

WriteSetList TransactionTable::purge_write_sets(CommitSequence sequence, std::size_t max_count) {
  WriteSetList purged_sets;
  while (purged_sets.size() < max_count) {
    const std::optional<CommitSequence> commit_sequence = get_oldest_published_commit();
    if (!commit_sequence || *commit_sequence > sequence) break;
    if (restored_write_sets_.empty()) {
      purged_sets.push_back(std::move(published_write_sets_.front()));
      published_write_sets_.pop_front();
      ++purged_count_;
    } else {
      purged_sets.push_back(std::move(restored_write_sets_.begin()->second));
      restored_write_sets_.erase(restored_write_sets_.begin());
    }
    retained_size_ -= purged_sets.back()->get_memory_size();
  }
  return purged_sets;
}

CommitSequence TransactionTable::find_purge_sequence(std::size_t size) const {
  std::size_t freed_size = 0;
  std::size_t write_set_count = 0;
  const auto is_last = [&](const WriteSet& write_set) {
    freed_size += write_set.get_memory_size();
    return freed_size >= size || ++write_set_count == kMaxPurgeSearchLength;
  };
  for (const auto& [commit_sequence, write_set] : restored_write_sets_) {
    if (is_last(*write_set)) return commit_sequence;
  }
  auto write_set = published_write_sets_.begin();
  while (!is_last(**write_set)) ++write_set;
  return update_state(**write_set).commit_sequence;
}

std::shared_ptr<WriteSetCapture> TransactionTable::start_capture() {
  auto capture = std::make_shared<WriteSetCapture>();
  capture_ = capture;
  ++capture_number_;
  return capture;
}

void TransactionTable::add_to_capture(WriteSet& write_set) const {
  write_set.capture_number_ = capture_number_;
  // No snapshot survives a restart, so a published write set matters only for its cleanup.
  const bool needs_records = write_set.state != WriteState::kPublished || write_set.has_tombstones;
  if (!needs_records && write_set.dropped_ids.empty()) return;
  if (const std::shared_ptr<WriteSetCapture> capture = capture_.lock()) {
    const std::size_t record_count =
        write_set.get_undo_log().get_record_count() - write_set.cleaned_record_count_;
    capture->push_back({write_set, write_set.uncleaned_cursor_, needs_records ? record_count : 0,
                        index_.find_next_write_set(write_set.id)});
  }
}

void TransactionTable::visit_write_sets(
    WriteId end_id, absl::FunctionRef<void(const std::shared_ptr<WriteSet>&)> visit) const {
  for (auto write_set = index_.find_next_write_set({}); write_set && write_set->id < end_id;
       write_set = index_.find_next_write_set(get_successor(write_set->id))) {
    update_state(*write_set);
    visit(write_set);
  }
}

void TransactionTable::forget_write_set(WriteSet& write_set) {
  capture_write_set(write_set);
  if (write_set.has_written_system_tree(kCatalogTree)) {
    --catalog_writer_count_;
    ++catalog_version_;
  }
  memory_size_ -= write_set.get_memory_size();
  checkpoint_size_ -= write_set.get_checkpoint_size();
  index_.erase_write_set(write_set.id);
}

void TransactionTable::remember_write(WriteSet& write_set, const UndoRecord& record,
                                      bool is_tombstone) {
  const std::size_t previous_size = write_set.get_memory_size();
  const auto recording_limit = recording_limits_.find(record.tree_id);
  const bool needs_record =
      is_tombstone || (recording_limit != recording_limits_.end() &&
                       get_session_memory_size(write_set.session_id) < recording_limit->second);
  add_skip_pointer(write_set, record);
  const std::lock_guard lock(index_.get_latch(write_set.id));
  checkpoint_size_ -= write_set.get_checkpoint_size();
  write_set.remember_write(record, needs_record);
  checkpoint_size_ += write_set.get_checkpoint_size();
  const std::size_t added_size = write_set.get_memory_size() - previous_size;
  memory_size_ += added_size;
  (write_set.state == WriteState::kPublished ? retained_size_
                                             : get_transaction(write_set.session_id).memory_size) +=
      added_size;
}

void TransactionTable::count_written_bytes(const WriteSet& write_set, std::size_t size) {
  if (write_set.state != WriteState::kOpen) return;
  get_transaction(write_set.session_id).written_size += size;
  written_size_ += size;
}

void TransactionTable::discard_overwritten_undo(WriteId write_id, TreeId tree_id,
                                                std::string_view key) {
  WriteSet* next = find_write_set(write_id);
  for (std::size_t count = 0; count < kMaxDiscardCount && next != nullptr && next->is_undone();
       ++count) {
    WriteSet& write_set = *next;
    const std::string_view entry = write_set.find_previous_entry(tree_id, key);
    next = entry.empty() ? nullptr : find_write_set(decode_version(entry).write_id);
    if (write_set.state != WriteState::kReserved || entry.empty()) continue;
    // A capture keeps every chunk, so moving records would only multiply them.
    shrink_undo(write_set,
                [&] { write_set.discard_record(tree_id, key, /*may_move=*/capture_.expired()); });
    if (write_set.dropped_chunk_size_ > 0 || write_set.can_rebuild_log())
      compacted_ids_.insert(write_set.id);
  }
  free_discarded_undo();
}

void TransactionTable::free_discarded_undo() {
  if (compacted_ids_.empty() || !capture_.expired()) return;
  // A checkpoint may have deferred very many, so each call takes only a part.
  for (std::size_t count = 0; count < kMaxDiscardCount && !compacted_ids_.empty(); ++count) {
    WriteSet* write_set = find_write_set(compacted_ids_.extract(compacted_ids_.begin()).value());
    if (write_set != nullptr && write_set->state == WriteState::kReserved)
      shrink_undo(*write_set, [&] { write_set->free_discarded_records(); });
  }
}

void TransactionTable::shrink_undo(WriteSet& write_set, absl::FunctionRef<void()> shrink) {
  capture_write_set(write_set);
  const std::lock_guard lock(index_.get_latch(write_set.id));
  memory_size_ -= write_set.get_memory_size();
  checkpoint_size_ -= write_set.get_checkpoint_size();
  shrink();
  memory_size_ += write_set.get_memory_size();
  checkpoint_size_ += write_set.get_checkpoint_size();
}

void TransactionTable::skip_cleaned_record(WriteSet& write_set) {
  capture_write_set(write_set);
  checkpoint_size_ -= write_set.get_checkpoint_size();
  write_set.skip_cleaned_record();
  checkpoint_size_ += write_set.get_checkpoint_size();
}

std::size_t TransactionTable::get_session_memory_size(SessionId session_id) const {
  const Transaction* transaction = find_transaction(session_id);
  const auto reservation = reservations_.find(session_id);
  return (transaction == nullptr ? 0 : transaction->memory_size) +
         (reservation == reservations_.end() ? 0 : reservation->second.total.memory_size);
}

std::size_t TransactionTable::sum_reserved_size(SessionId session_id,
                                                WriteId first_write_id) const {
  const auto reservation = reservations_.find(session_id);
  if (reservation == reservations_.end()) return 0;
  std::size_t size = 0;
  for (const ReservedRange& range : reservation->second.ranges) {
    if (range.first_id >= first_write_id) size += range.memory_size;
  }
  return size;
}

void TransactionTable::mark_key_change(WriteSet& write_set, TreeId tree_id) {
  if ((write_set.key_change_mask & get_tree_bit(tree_id)) != 0) return;
  write_set.key_change_mask |= get_tree_bit(tree_id);
  add_key_changes(get_transaction(write_set.session_id), write_set.key_change_mask);
}

void TransactionTable::add_key_changes(Transaction& transaction, std::uint64_t key_change_mask) {
  for (std::uint64_t mask = key_change_mask & ~transaction.key_change_mask; mask != 0;
       mask &= mask - 1) {
    ++key_changer_counts_[std::countr_zero(mask)];
  }
  transaction.key_change_mask |= key_change_mask;
}

bool TransactionTable::may_have_implicit_locks(TreeId tree_id, SessionId session_id) const {
  // Reservations are rare, so their trees are not tracked.
  if (reservations_.size() > reservations_.count(session_id)) return true;
  const std::uint64_t bit = get_tree_bit(tree_id);
  const std::uint32_t transaction_count = key_changer_counts_[std::countr_zero(bit)];
  if (transaction_count != 1) return transaction_count > 1;
  const Transaction* own_transaction = find_transaction(session_id);
  return own_transaction == nullptr || (own_transaction->key_change_mask & bit) == 0;
}

void TransactionTable::mark_system_tree(WriteSet& write_set, TreeId tree_id) {
  if (write_set.has_written_system_tree(tree_id)) return;
  write_set.system_tree_mask |= 1U << to_integer(tree_id);
  get_transaction(write_set.session_id).system_tree_mask |= write_set.system_tree_mask;
  if (tree_id == kCatalogTree) ++catalog_writer_count_;
}

void TransactionTable::visit_publications(CommitSequence previous_sequence,
                                          CommitSequence last_sequence,
                                          absl::FunctionRef<void(const WriteSet&)> visit) const {
  for (auto entry = restored_write_sets_.upper_bound(previous_sequence);
       entry != restored_write_sets_.end() && entry->first <= last_sequence;) {
    const CommitSequence sequence = entry->first;
    WriteSetList write_sets;
    for (; entry != restored_write_sets_.end() && entry->first == sequence; ++entry)
      write_sets.push_back(entry->second);
    for (const std::shared_ptr<WriteSet>& write_set : write_sets) visit(*write_set);
    entry = restored_write_sets_.upper_bound(sequence);
  }
  const auto count_through = [&](CommitSequence sequence) {
    const auto get_sequence = [&](const auto& write_set) {
      return update_state(*write_set).commit_sequence;
    };
    return purged_count_ +
           (std::ranges::upper_bound(published_write_sets_, sequence, {}, get_sequence) -
            published_write_sets_.begin());
  };
  const std::uint64_t end_number = count_through(last_sequence);
  for (std::uint64_t number = count_through(previous_sequence);
       number < end_number && number >= purged_count_; ++number) {
    const std::shared_ptr<WriteSet> write_set = published_write_sets_[number - purged_count_];
    visit(update_state(*write_set));
  }
}

std::optional<CommitSequence> TransactionTable::get_oldest_published_commit() const {
  if (!restored_write_sets_.empty()) return restored_write_sets_.begin()->first;
  if (published_write_sets_.empty()) return std::nullopt;
  return update_state(*published_write_sets_.front()).commit_sequence;
}

}  // namespace holdfast
