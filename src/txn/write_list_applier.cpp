#include "txn/write_list_applier.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "txn/row_writer.h"
#include "txn/sender_priority.h"
#include "txn/snapshot_log.h"

namespace holdfast {
namespace {

using Operation = WriteList::Operation;

using KeyBatch = boost::container::static_vector<TreeKey, 16>;

// Fills `keys` with those of the writes from `index` on that probably are in different leaves, and
// returns the index of the first operation that it has not covered.
std::size_t collect_written_keys(const PageStore& pages, const WriteList& list, std::size_t index,
                                 KeyBatch& keys) {
  keys.clear();
  for (; index < list.get_operations().size() && keys.size() < keys.capacity(); ++index) {
    const Operation& write = list.get_operations()[index];
    if (write.kind != Operation::Kind::kWrite) continue;
    const auto previous =
        std::ranges::find(keys.rbegin(), keys.rend(), write.tree_id, &TreeKey::tree_id);
    const TreeKey key{write.tree_id, list.get_key(write)};
    if (previous == keys.rend() ? !pages.is_leaf_prefetched(key)
                                : !are_keys_close(previous->key, key.key))
      keys.push_back(key);
  }
  return index;
}

class ListApplier {
 public:
  ListApplier(TransactionManager& manager, const WriteList& list)
      : manager_(manager), list_(list), header_(list.get_header()) {}

  bool apply_list() {
    task_.assert_write_thread();
    if (!is_header_valid() || !can_grant_locks()) return false;
    for (const Operation& operation : list_.get_operations()) {
      if (operation.kind == Operation::Kind::kRead && !is_read_current(operation)) return false;
      if (header_.is_partial && operation.waits_for_writers && has_writer(operation)) return false;
    }
    // Unlike a lock, a write can be undone. So it is checked as it is made, in one descent.
    if (!try_apply_writes()) {
      manager_.versions.roll_back_writes(header_.session_id, first_write_id_);
      return false;
    }
    if (header_.mirrored_snapshot)
      manager_.attempts.set_snapshot(header_.session_id, *header_.mirrored_snapshot);
    if (header_.snapshot_log != nullptr)
      header_.snapshot_log->mirror_entries(manager_.attempts, header_.session_id);
    for (const Operation& operation : list_.get_operations()) {
      if (operation.kind != Operation::Kind::kLock) continue;
      const LockRequest request = list_.get_lock(operation);
      manager_.locks.grant_available_lock(header_.session_id, request);
      if (header_.exposes_locks)
        manager_.locks.get_state().expose_lock(header_.session_id, request);
    }
    return true;
  }

 private:
  [[nodiscard]] bool is_header_valid() const {
    const TransactionTable& table = manager_.versions.get_table();
    const LockState& locks = manager_.locks.get_state();
    // The rollback of a refused list would also release the keys of reserved writes.
    if (table.has_reserved_writes(header_.session_id)) return false;
    // A waiter that was inherited at a takeover must find its request again.
    if (locks.get_waiter_count() > 0 && locks.find_waiter(header_.session_id) != nullptr)
      return false;
    if (header_.catalog_version && header_.catalog_version != table.get_stable_catalog_version())
      return false;
    // The statement's snapshot must follow every commit for which its table locks would have
    // waited.
    if (header_.strong_table_release_count &&
        header_.strong_table_release_count != locks.get_strong_table_release_count())
      return false;
    if (manager_.versions.is_snapshot_expired(header_.read_sequence)) return false;
    if (header_.counter_assumption && !is_assumption_true(*header_.counter_assumption))
      return false;
    return header_.committer == nullptr || header_.committer->can_commit_list(header_.session_id);
  }

  [[nodiscard]] bool is_assumption_true(const WriteList::CounterAssumption& assumption) const {
    return !manager_.versions.get_table().get_end_counter().has_transaction_ended(
               assumption.end_counts) ||
           (assumption.last_values &&
            std::ranges::all_of(*assumption.last_values, [&](const auto& last_value) {
              return manager_.versions.get_counter(last_value.first) == last_value.second;
            }));
  }

  // The reads under `lock` may be in a later part, and must not have to wait while it is held.
  [[nodiscard]] bool has_writer(Operation lock) HOLDFAST_ON_WRITE_THREAD {
    lock.mode = to_integer(ReadMode::kLocking);
    return manager_.versions.get_table().may_have_implicit_locks(lock.tree_id,
                                                                 header_.session_id) &&
           !is_read_current(lock);
  }

  [[nodiscard]] bool can_grant_locks() const {
    bool are_available = true;
    for (const Operation& operation : list_.get_operations()) {
      if (operation.kind != Operation::Kind::kLock || can_grant_lock(list_.get_lock(operation)))
        continue;
      if (!header_.exposes_locks) return false;
      are_available = false;
      manager_.locks.get_state().expose_holder(list_.get_lock(operation));
    }
    return are_available;
  }

  [[nodiscard]] bool can_grant_lock(const LockRequest& request) const {
    const LockTable& locks = manager_.locks;
    return !locks.get_state().is_search_slow(header_.session_id, request) &&
           (!locks.is_contended(header_.session_id, request) ||
            locks.get_state().is_held(header_.session_id, request));
  }

  [[nodiscard]] bool is_entry_current(const Operation& read, std::string_view key,
                                      std::string_view stored_entry) const
      HOLDFAST_ON_WRITE_THREAD {
    Entry entry{.key = key};
    std::unique_ptr<ChainPosition> position;
    const VersionResolution::Kind kind =
        resolver_.resolve_version(read.tree_id, stored_entry, ReadMode{read.mode}, entry, position)
            .kind;
    return kind != VersionResolution::Kind::kBlocked && kind != VersionResolution::Kind::kPaused &&
           !entry.is_newer_than_snapshot;
  }

  // The worker has pinned `read_sequence`, so an entry that was erased since is still a tombstone.
  [[nodiscard]] bool is_read_current(const Operation& read) HOLDFAST_ON_WRITE_THREAD {
    if (!manager_.versions.may_have_unsettled_writes(read.tree_id)) return true;
    // The list is a single request that only has to wait for the writers of its target.
    if (header_.read_sequence == SnapshotHorizon::kUnbounded &&
        !manager_.versions.get_table().may_have_implicit_locks(read.tree_id, header_.session_id))
      return true;
    PageStore& pages = manager_.versions.get_pages();
    const LockTarget target = list_.get_target(read);
    if (target.kind == LockTarget::Kind::kKey) {
      if (target.begin.size() > kMaxKeySize) return true;
      const std::optional<TreeSlot> slot = TreeSlot::try_open(pages, read.tree_id, target.begin);
      return slot && is_entry_current(read, target.begin, slot->get_value().value_or(""));
    }
    bool is_current = true;
    const auto check_entry = [&](std::string_view key, std::string_view stored_entry)
                                 HOLDFAST_ON_WRITE_THREAD {
                                   if (!target.extends_to(key)) return false;
                                   is_current = ++scanned_count_ <= kMaxScannedCount &&
                                                is_entry_current(read, key, stored_entry);
                                   return is_current;
                                 };
    return pages.visit_resident_entries(read.tree_id, target.begin, check_entry) && is_current;
  }

  void log_change(const Operation& change) HOLDFAST_ON_WRITE_THREAD {
    for (const LoggedDescriptionPtr& description : list_.get_descriptions())
      manager_.change_logger.log_description(*description);
    manager_.change_logger.log_change(
        {writer_.open_write_set(), AnnotationKind::kChange, list_.get_value(change)});
  }

  [[nodiscard]] bool try_apply_change(const Operation& operation) HOLDFAST_ON_WRITE_THREAD {
    if (operation.kind == Operation::Kind::kLock || operation.kind == Operation::Kind::kRead)
      return true;
    if (std::exchange(command_number_, operation.command_number) != operation.command_number)
      writer_.advance_command();
    const WriteId write_id = writer_.open_write_set();
    if (header_.is_partial && list_.get_applied_write_ids().size() == command_number_)
      list_.get_applied_write_ids().push_back(write_id);
    if (operation.kind == Operation::Kind::kLogChange) log_change(operation);
    return operation.kind != Operation::Kind::kWrite || writer_.try_apply_write(list_, operation);
  }

  // An error, such as a full disk, recurs when the statement runs again.
  [[nodiscard]] bool try_apply_writes() HOLDFAST_ON_WRITE_THREAD {
    try {
      quota_.check_memory_limits(0);
      if (header_.continued_write_id) {
        writer_.continue_command(*header_.continued_write_id);
        if (header_.is_partial)
          list_.get_applied_write_ids().push_back(*header_.continued_write_id);
      }
      const std::span operations = list_.get_operations();
      // prefetch_for_lists() has covered a short list.
      std::size_t prefetched_count = kMaxShortOperationCount;
      for (std::size_t index = 0; index < operations.size(); ++index) {
        if (index == prefetched_count) {
          KeyBatch keys;
          prefetched_count =
              collect_written_keys(manager_.versions.get_pages(), list_, index, keys);
          manager_.versions.get_pages().prefetch_entries(keys);
        }
        if (!try_apply_change(operations[index])) return false;
      }
      return true;
    } catch (const SqlException&) {
      return false;
    }
  }

  static constexpr std::size_t kMaxScannedCount = 16384;
  static constexpr std::size_t kMaxShortOperationCount = 32;

  TransactionManager& manager_;
  const WriteList& list_;
  const WriteList::Header& header_;
  const WriteId first_write_id_ = manager_.versions.get_next_write_id();
  std::size_t scanned_count_ = 0;
  std::uint16_t command_number_ = 0;
  Interrupts interrupts_{manager_.scheduler};
  StatementTask task_{manager_, header_.session_id, interrupts_};
  VersionResolver resolver_{task_, header_.read_sequence, first_write_id_};
  TransactionQuota quota_{task_, 0};
  LockClient locks_{task_, resolver_, quota_, Duration::zero(), header_.savepoint_number};
  RowWriter writer_{task_, resolver_, quota_, locks_};
};

}  // namespace

bool apply_write_list(TransactionManager& manager, const WriteList& list) {
  const bool is_applied = ListApplier(manager, list).apply_list();
  ++(is_applied ? manager.list_statistics.applied_count : manager.list_statistics.refused_count);
  return is_applied;
}

void prepare_long_list(TransactionManager& manager, const WriteList& list) {
  wait_for_lagging_senders(manager);
  manager.wait_for_stream_capacity();
  PageStore& pages = manager.versions.get_pages();
  TreeSlot::wait_for_write_capacity(pages);
  std::vector<TreeKey> absent_keys;
  KeyBatch keys;
  for (std::size_t index = 0; index < list.get_operations().size();) {
    index = collect_written_keys(pages, list, index, keys);
    if (pages.prefetch_entries(keys))
      absent_keys.insert(absent_keys.end(), keys.begin(), keys.end());
  }
  for (const TreeKey& key : absent_keys) pages.preload_leaf(key.tree_id, key.key);
  for (const TreeKey& key : absent_keys) TreeLookup().find_value(pages, key.tree_id, key.key);
}

std::size_t prefetch_for_lists(const TransactionManager& manager,
                               std::span<const WriteList* const> lists) {
  KeyBatch keys;
  std::size_t list_count = 0;
  // A list with more keys than remain would evict the leaves that the store remembers.
  for (; list_count < lists.size() && keys.size() <= keys.capacity() * 3 / 4; ++list_count) {
    const WriteList& list = *lists[list_count];
    manager.prefetch_session(list.get_header().session_id);
    for (const Operation& operation : list.get_operations()) {
      const bool needs_leaf = operation.kind == Operation::Kind::kWrite ||
                              (operation.kind == Operation::Kind::kRead &&
                               list.get_header().read_sequence != SnapshotHorizon::kUnbounded &&
                               manager.versions.may_have_unsettled_writes(operation.tree_id));
      if (!needs_leaf || keys.size() == keys.capacity()) continue;
      const std::string_view key = list.get_key(operation);
      if (keys.empty() || keys.back().tree_id != operation.tree_id ||
          !are_keys_close(keys.back().key, key))
        keys.push_back({operation.tree_id, key});
    }
  }
  if (keys.size() > 1) manager.versions.get_pages().prefetch_entries(keys);
  return list_count;
}

}  // namespace holdfast
