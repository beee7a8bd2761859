// The part of LockClient that waits for the implicit locks of written entries.

#include "txn/lock_client.h"
#include "txn/transaction_lock.h"

namespace holdfast {
namespace {

LockRequest make_turn(TreeId tree_id, std::string_view key) {
  return {tree_id, LockMode::kForNoKeyUpdate, LockScope::kSession, LockTarget::make_key(key)};
}

LockRequest make_writer_lock(const WriteSet& write_set, TreeId tree_id, std::string_view key,
                             LockMode mode) {
  return {tree_id, mode, LockScope::kTransaction, LockTarget::make_key(key),
          write_set.savepoint_number};
}

}  // namespace

void LockClient::create_transaction_lock(const WriteSet& write_set) {
  task_.get_manager().locks.grant_available_lock(
      write_set.session_id,
      make_transaction_lock(make_transaction_lock_key(write_set.transaction_id),
                            LockMode::kExclusive));
}

void LockClient::wait_for_transaction(const WriteSet& write_set, ReadMode mode) {
  if (mode == ReadMode::kLockingNoWait) {
    throw_sql_error(sqlstate::kLockNotAvailable, "could not obtain lock on row");
  }
  create_transaction_lock(write_set);
  acquire_lock(
      make_transaction_lock(make_transaction_lock_key(write_set.transaction_id), LockMode::kShare),
      WaitPolicy::kWait);
}

// Returns whether the session has the turn of `key`, or any lock on it.
bool LockClient::holds_key_lock(TreeId tree_id, std::string_view key) const {
  const LockState& locks = task_.get_manager().locks.get_state();
  return locks.is_held(task_.get_session_id(), make_turn(tree_id, key)) ||
         locks.is_held(task_.get_session_id(),
                       {tree_id, LockMode::kForKeyShare, LockScope::kTransaction,
                        LockTarget::make_key(key), savepoint_number_});
}

void LockClient::wait_for_turn(TreeId tree_id, std::string_view key) {
  task_.get_manager().locks.release_turn(task_.get_session_id());
  acquire_lock(make_turn(tree_id, key), WaitPolicy::kWait,
               has_skipped_queue(tree_id, key) ? unqueued_wait_->ticket : std::nullopt);
}

// Returns whether the key exists however its writer ends now.
bool LockClient::is_updated(TreeId tree_id, std::string_view key,
                            std::string_view stored_entry) const {
  Entry entry{.key = key};
  std::unique_ptr<ChainPosition> position;
  return !decode_version(stored_entry).is_tombstone &&
         resolver_.resolve_version(tree_id, stored_entry, ReadMode::kLatest, entry, position)
                 .kind == VersionResolution::Kind::kVisible;
}

bool LockClient::has_skipped_queue(TreeId tree_id, std::string_view key) const {
  return unqueued_wait_ && unqueued_wait_->tree_id == tree_id && unqueued_wait_->key == key;
}

// Returns whether another writer of `key` than that of `write_set` was awaited outside the queue.
bool LockClient::has_awaited_other_writer(TreeId tree_id, std::string_view key,
                                          const WriteSet& write_set) const {
  return has_skipped_queue(tree_id, key) &&
         unqueued_wait_->transaction_id != write_set.transaction_id;
}

// Returns whether the turn of `key` would follow a queued request for a lock, which unlike a turn
// lasts as long as its transaction.
bool LockClient::has_queued_locker(TreeId tree_id, std::string_view key) const {
  const LockState& locks = task_.get_manager().locks.get_state();
  WaiterFilter filter{.skips_session_scope = true};
  // After a takeover, the session may be in the queue already.
  if (const Waiter* waiter = locks.find_waiter(task_.get_session_id()))
    filter.end_ticket = waiter->ticket;
  return locks.has_conflicting_waiter(task_.get_session_id(), make_turn(tree_id, key), filter);
}

// An insert that has waited for one writer need not wait for the next one and the lockers behind
// it: the committed version, which completes `entry`, is a duplicate now.
bool LockClient::find_committed_duplicate(TreeId tree_id, std::string_view stored_entry,
                                          const WriteSet& write_set, ConflictUse use,
                                          Entry& entry) const {
  std::unique_ptr<ChainPosition> position;
  return use == ConflictUse::kTest && has_awaited_other_writer(tree_id, entry.key, write_set) &&
         has_queued_locker(tree_id, entry.key) &&
         resolver_.resolve_version(tree_id, stored_entry, ReadMode::kLatest, entry, position)
                 .kind == VersionResolution::Kind::kVisible;
}

void LockClient::wait_outside_queue(TreeId tree_id, std::string_view key,
                                    const WriteSet& write_set) {
  if (has_skipped_queue(tree_id, key)) return wait_for_transaction(write_set, ReadMode::kCurrent);
  const LockState& locks = task_.get_manager().locks.get_state();
  const WriteId transaction_id = write_set.transaction_id;
  const Waiter* inherited_waiter = locks.find_waiter(task_.get_session_id());
  const Ticket ticket =
      inherited_waiter != nullptr ? inherited_waiter->ticket : locks.get_next_ticket();
  wait_for_transaction(write_set, ReadMode::kCurrent);
  // A request that is granted at once takes no ticket.
  unqueued_wait_ = std::make_unique<UnqueuedWait>(
      tree_id, std::string(key), transaction_id,
      ticket < locks.get_next_ticket() ? std::optional(ticket) : std::nullopt);
}

// All waiters for a transaction wake at once, so only the first in the key's queue waits for it.
void LockClient::wait_for_writer(TreeId tree_id, std::string_view key,
                                 std::string_view stored_entry, const WriteSet& write_set,
                                 ConflictUse use) {
  const bool skips_queue =
      use == ConflictUse::kTest && !has_awaited_other_writer(tree_id, key, write_set) &&
      (is_updated(tree_id, key, stored_entry) || has_queued_locker(tree_id, key));
  if (skips_queue || holds_key_lock(tree_id, key)) {
    if (!task_.get_manager().locks.get_state().is_held(task_.get_session_id(),
                                                       make_turn(tree_id, key)))
      task_.get_manager().locks.release_turn(task_.get_session_id());
    if (skips_queue) return wait_outside_queue(tree_id, key, write_set);
    wait_for_transaction(write_set, ReadMode::kCurrent);
    return;
  }
  task_.get_manager().locks.grant_implicit_lock(
      write_set.session_id, make_writer_lock(write_set, tree_id, key, LockMode::kForNoKeyUpdate));
  wait_for_turn(tree_id, key);
}

// A reader that held its lock while it waited for a writer would deadlock with that writer's next
// request in the target. A kNoWait reader fails instead of waiting.
bool LockClient::can_meet_implicit_locks(const LockRequest& request, WaitPolicy policy) const {
  return policy == WaitPolicy::kWait &&
         task_.get_manager().versions.get_table().may_have_implicit_locks(request.space,
                                                                          task_.get_session_id()) &&
         !task_.get_manager().locks.get_state().is_held(task_.get_session_id(), request);
}

// Gives the writer of the entry at `cursor`, if any, an explicit lock on it. One for each writer
// makes a request wait, so `writer_ids` collects those that have one.
void LockClient::make_lock_explicit(TreeId tree_id, const TreeCursor& cursor,
                                    std::set<SessionId>& writer_ids) {
  Entry entry{.key = cursor.get_key()};
  std::unique_ptr<ChainPosition> position;
  const WriteSet* write_set =
      resolver_.resolve_version(tree_id, cursor.get_value(), ReadMode::kLocking, entry, position)
          .blocking_write_set;
  if (write_set == nullptr || writer_ids.contains(write_set->session_id)) return;
  // A paused read gives the weaker mode, and a reader that it admits waits for the transaction.
  const bool is_insert =
      resolver_.resolve_version(tree_id, cursor.get_value(), ReadMode::kLatest, entry, position)
          .kind == VersionResolution::Kind::kAbsent;
  const LockMode mode = is_insert ? LockMode::kForUpdate : LockMode::kForNoKeyUpdate;
  if (task_.get_manager().locks.grant_implicit_lock(
          write_set->session_id, make_writer_lock(*write_set, tree_id, entry.key, mode))) {
    writer_ids.insert(write_set->session_id);
  }
}

}  // namespace holdfast
