// The functions of TransactionTable that commit, prepare and undo write sets.

#include <algorithm>
#include <iterator>
#include <mutex>
#include <ranges>
#include <utility>

#include "common/check.h"
#include "common/prefetch.h"
#include "txn/system_trees.h"
#include "txn/transaction_table.h"

namespace holdfast {
namespace {

// In write sets. Each latch would otherwise wait for the cache miss before it.
constexpr std::size_t kPrefetchDistance = 8;

}  // namespace

void TransactionTable::change_state(WriteSetSpan write_sets, const StateChange& change) {
  if (write_sets.size() > max_immediate_count_) {
    deferred_changes_.push_back({change, capture_number_});
    ++deferred_change_count_;
    on_change_deferred_();
    return;
  }
  for (std::size_t index = 0; index < write_sets.size() + kPrefetchDistance; ++index) {
    if (index < write_sets.size()) prefetch_memory(write_sets[index].get(), sizeof(WriteSet));
    if (index < kPrefetchDistance) continue;
    WriteSet& write_set = *write_sets[index - kPrefetchDistance];
    capture_write_set(write_set);
    apply_change(write_set, change);
  }
}

void TransactionTable::apply_change(WriteSet& write_set, const StateChange& change) const {
  const std::lock_guard lock(index_.get_latch(write_set.id));
  checkpoint_size_ -= write_set.get_checkpoint_size();
  write_set.state = change.new_state;
  write_set.commit_sequence = change.commit_sequence;
  write_set.session_id = change.new_session_id;
  checkpoint_size_ += write_set.get_checkpoint_size();
  if (change.new_state == WriteState::kPublished) retained_size_ += write_set.get_memory_size();
}

void TransactionTable::apply_deferred_changes(WriteSet& write_set) const {
  const std::size_t unseen_count = std::min<std::size_t>(
      deferred_change_count_ - write_set.seen_change_count_, deferred_changes_.size());
  write_set.seen_change_count_ = deferred_change_count_;
  for (const auto& [change, capture_number] :
       deferred_changes_ | std::views::drop(deferred_changes_.size() - unseen_count)) {
    if (write_set.session_id != change.session_id || write_set.state != change.old_state ||
        write_set.id < change.first_id || write_set.id > change.last_id) {
      continue;
    }
    // A capture includes the changes from before its start.
    if (capture_number == capture_number_ && write_set.capture_number_ != capture_number_) {
      add_to_capture(write_set);
    }
    apply_change(write_set, change);
  }
}

void TransactionTable::continue_deferred_change() {
  StateChange& change = deferred_changes_.front().change;
  const std::shared_ptr<WriteSet> write_set = index_.find_next_write_set(change.first_id);
  if (!write_set || write_set->id > change.last_id) return deferred_changes_.pop_front();
  apply_deferred_changes(*write_set);
  change.first_id = get_successor(write_set->id);
}

void TransactionTable::set_state(SessionId session_id, WriteState state,
                                 CommitSequence commit_sequence, SessionId new_session_id) {
  Transaction& transaction = get_transaction(session_id);
  change_state(transaction.write_sets, {.session_id = session_id,
                                        .first_id = transaction.id,
                                        .last_id = transaction.last_write_id,
                                        .old_state = std::exchange(transaction.state, state),
                                        .new_state = state,
                                        .commit_sequence = commit_sequence,
                                        .new_session_id = new_session_id});
}

void TransactionTable::start_commit(SessionId session_id, CommitSequence commit_sequence) {
  HOLDFAST_CHECK(!get_transaction(session_id).is_committing());
  set_state(session_id, WriteState::kCommitting, commit_sequence, session_id);
  pending_commits_.push_back({commit_sequence, session_id});
}

std::optional<PendingCommit> TransactionTable::take_pending_commit(CommitSequence sequence) {
  if (pending_commits_.empty() || pending_commits_.front().commit_sequence > sequence)
    return std::nullopt;
  const PendingCommit commit = pending_commits_.front();
  pending_commits_.pop_front();
  return commit;
}

void TransactionTable::record_drops(const Transaction& transaction,
                                    CommitSequence commit_sequence) {
  constexpr std::size_t kMaxDropCount = 65536;
  if (((transaction.system_tree_mask >> to_integer(kCatalogTree)) & 1) == 0) return;
  for (const auto& write_set : transaction.write_sets) {
    for (const TreeId id : write_set->dropped_ids)
      drop_sequences_[dropped_ids_.emplace_back(id)] = commit_sequence;
  }
  for (; dropped_ids_.size() > kMaxDropCount; dropped_ids_.pop_front())
    drop_sequences_.erase(dropped_ids_.front());
}

void TransactionTable::publish_transaction(SessionId session_id, CommitSequence commit_sequence) {
  record_drops(get_transaction(session_id), commit_sequence);
  set_state(session_id, WriteState::kPublished, commit_sequence, session_id);
  std::ranges::move(get_transaction(session_id).write_sets,
                    std::back_inserter(published_write_sets_));
  erase_transaction(session_id);
}

void TransactionTable::void_pending_commits() {
  for (const auto& [commit_sequence, session_id] : pending_commits_) {
    set_state(session_id, WriteState::kOpen, {}, session_id);
  }
  pending_commits_.clear();
}

void TransactionTable::transfer_write_sets(SessionId session_id, SessionId holder_id) {
  if (Transaction& transaction = get_transaction(session_id); transaction.write_sets.size() > 1) {
    std::shared_ptr<WriteSet> last_write_set = transaction.write_sets.back();
    truncate_transaction(session_id, transaction.write_sets.size() - 1,
                         update_state(*last_write_set));
    set_state(session_id, WriteState::kOpen, {}, holder_id);
    transactions_.get_or_create_value(holder_id) = std::exchange(transaction, {});
    add_to_transaction(std::move(last_write_set));
  }
  if (reservations_.contains(session_id)) {
    Reservation reservation = take_reservation(session_id, WriteState::kReserved, holder_id);
    reservations_[holder_id] = std::move(reservation);
  }
}

void TransactionTable::truncate_transaction(SessionId session_id, std::size_t write_set_count,
                                            const WriteSet& first_removed) {
  if (write_set_count == 0) return erase_transaction(session_id);
  Transaction& transaction = get_transaction(session_id);
  transaction.write_sets.resize(write_set_count);
  transaction.last_write_id = transaction.write_sets.back()->id;
  transaction.memory_size = first_removed.preceding_size_;
  transaction.system_tree_mask = first_removed.preceding_tree_mask_;
}

std::size_t TransactionTable::undo_open_write_sets(SessionId session_id, WriteId first_write_id,
                                                   WriteState state, WriteSetList& output) {
  Transaction& transaction = get_transaction(session_id);
  HOLDFAST_CHECK(!transaction.is_committing());
  auto& write_sets = transaction.write_sets;
  const std::span undone_sets(
      std::ranges::lower_bound(write_sets, first_write_id, {}, &WriteSet::id), write_sets.end());
  const WriteSet& first_undone = *undone_sets.front();
  change_state(undone_sets, {.session_id = session_id,
                             .first_id = first_undone.id,
                             .last_id = transaction.last_write_id,
                             .old_state = WriteState::kOpen,
                             .new_state = state,
                             .new_session_id = session_id});
  const std::size_t undone_size = transaction.memory_size - first_undone.preceding_size_;
  output.insert(output.end(), std::move_iterator(undone_sets.rbegin()),
                std::move_iterator(undone_sets.rend()));
  truncate_transaction(session_id, write_sets.size() - undone_sets.size(), first_undone);
  return undone_size;
}

void TransactionTable::Reservation::add_range(const ReservedRange& range) {
  if (ranges.empty()) total = {range.first_id, range.last_id, 0};
  ranges.push_back(range);
  total = {std::min(total.first_id, range.first_id), std::max(total.last_id, range.last_id),
           total.memory_size + range.memory_size};
}

void TransactionTable::reserve_write_sets(SessionId session_id, WriteId first_write_id) {
  Reservation& reservation = reservations_[session_id];
  const WriteId last_id = get_transaction(session_id).last_write_id;
  const std::size_t memory_size = undo_open_write_sets(
      session_id, first_write_id, WriteState::kReserved, reservation.write_sets);
  reservation.add_range({reservation.write_sets.back()->id, last_id, memory_size});
}

TransactionTable::Reservation TransactionTable::take_reservation(SessionId session_id,
                                                                 WriteState state,
                                                                 SessionId new_session_id) {
  auto entry = reservations_.extract(session_id);
  if (!entry) return {};
  Reservation& reservation = entry.mapped();
  change_state(reservation.write_sets, {.session_id = session_id,
                                        .first_id = reservation.total.first_id,
                                        .last_id = reservation.total.last_id,
                                        .old_state = WriteState::kReserved,
                                        .new_state = state,
                                        .new_session_id = new_session_id});
  return std::move(reservation);
}

WriteSetList TransactionTable::roll_back_write_sets(SessionId session_id, WriteId first_write_id) {
  WriteSetList write_sets =
      take_reservation(session_id, WriteState::kRolledBack, session_id).write_sets;
  if (has_open_writes(session_id, first_write_id)) {
    undo_open_write_sets(session_id, first_write_id, WriteState::kRolledBack, write_sets);
  }
  return write_sets;
}

}  // namespace holdfast
