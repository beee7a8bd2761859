// The part of LockClient that lets SKIP LOCKED and NOWAIT pass over locked rows on any thread.

#include "txn/lock_client.h"
#include "txn/transaction_handle.h"

namespace holdfast {
namespace {

// Returns true only if another transaction had an unpublished write of `key` at `read_sequence`, or
// has made one since. Its lock may have left LockState::get_held_keys() by now.
bool has_concurrent_writer(const StatementTask& task, TreeId tree_id, std::string_view key,
                           CommitSequence read_sequence) {
  WorkerLink& link = *task.find_worker_link();
  if (link.get_view().has_deferred_changes) return false;
  const auto is_concurrent = [&](const WriteSet* write_set) {
    return write_set != nullptr && write_set->session_id != task.get_session_id() &&
           !write_set->is_undone() &&
           (write_set->state != WriteState::kPublished ||
            write_set->commit_sequence > read_sequence);
  };
  bool has_writer = false;
  link.get_reader().visit_leaf(tree_id, {key, storage::SeekMode::kExact},
                               [&](const storage::TreeNode& leaf, std::uint32_t index) {
                                 const storage::NodeEntry stored = leaf.get_entry(index);
                                 if (stored.is_overflow) return;
                                 const WriteId write_id = decode_version(stored.value).write_id;
                                 has_writer = write_id >= link.get_view().settled_write_id &&
                                              task.visit_latched_write_set(write_id, is_concurrent);
                               });
  return has_writer;
}

}  // namespace

// Another session can have a lock on a key that this transaction has inserted, and waits for it.
bool LockClient::can_use_held_keys(TreeId tree_id, LockMode mode) const {
  if (tree_id < kFirstUserTree || mode == LockMode::kForKeyShare) return false;
  if (const TransactionHandle* handle = task_.find_worker_handle())
    return (handle->get_summary().key_change_mask & get_tree_bit(tree_id)) == 0;
  task_.assert_write_thread();
  return (task_.get_manager().versions.get_table().get_key_change_mask(task_.get_session_id()) &
          get_tree_bit(tree_id)) == 0;
}

bool LockClient::is_held_by_other(TreeId tree_id, std::string_view key) const {
  const std::optional<SessionId> holder_id = task_.get_held_keys().find_owner({tree_id, key});
  return holder_id && holder_id != task_.get_session_id();
}

bool LockClient::try_lock_candidate(TreeId tree_id, std::string_view key, LockMode mode) {
  if (is_candidate_taken(tree_id, key, mode)) return false;
  WriteList* list = task_.find_write_list();
  if (list == nullptr || mode < LockMode::kForNoKeyUpdate || !list->can_claim_key(tree_id) ||
      task_.find_worker_link()->get_view().has_strong_table_request)
    return lock_key(tree_id, key, mode, WaitPolicy::kNoWait);
  {
    // A scan that follows another one catches up with it, so both reach a free row together.
    const KeyOwnerTable::KeyHash hash(tree_id, key);
    const std::lock_guard lock(task_.get_claimed_keys().get_latch(hash));
    if (is_claimed_by_other(tree_id, hash)) return false;
    if (const auto slot = task_.get_claimed_keys().insert_key(hash, task_.get_session_id()))
      list->add_claim(*slot);
  }
  const bool is_locked = lock_key(tree_id, key, mode, WaitPolicy::kNoWait);
  list->finish_claim(tree_id);
  return is_locked;
}

bool LockClient::is_claimed_by_other(TreeId tree_id, const KeyOwnerTable::KeyHash& key) {
  if (task_.find_write_list() == nullptr) return false;
  const std::optional<SessionId> claimant_id = task_.get_claimed_keys().find_owner(key);
  // The claimant would be refused if this transaction has the row's lock, or a strong table lock.
  const bool is_claimed =
      claimant_id && claimant_id != task_.get_session_id() &&
      (task_.find_worker_handle()->get_summary().locked_space_mask & get_tree_bit(tree_id)) == 0 &&
      !task_.find_worker_link()->get_view().has_strong_table_request;
  has_skipped_claim_ |= is_claimed;
  return is_claimed;
}

bool LockClient::is_held_or_claimed(TreeId tree_id, std::string_view key) {
  const KeyOwnerTable::KeyHash hash(tree_id, key);
  const std::optional<SessionId> holder_id = task_.get_held_keys().find_owner(hash);
  return holder_id ? holder_id != task_.get_session_id() : is_claimed_by_other(tree_id, hash);
}

bool LockClient::is_candidate_taken(TreeId tree_id, std::string_view key, LockMode mode) {
  const WriteList* list = task_.find_write_list();
  return can_use_held_keys(tree_id, mode) &&
         (is_held_or_claimed(tree_id, key) ||
          (list != nullptr &&
           has_concurrent_writer(task_, tree_id, key, list->get_header().read_sequence)));
}

}  // namespace holdfast
