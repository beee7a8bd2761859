#include "txn/snapshot_reader.h"

#include <memory>

#include "txn/list_recording.h"

namespace holdfast {

std::optional<Entry> SnapshotReader::read_entry(TreeId tree_id, std::string_view key,
                                                ReadMode mode) {
  if (TransactionHandle* handle = task_.find_worker_handle()) {
    return handle->find_write_list() == nullptr ? copy_entry(handle->get_link(), tree_id, key, mode)
                                                : read_for_list(*handle, tree_id, key, mode);
  }
  task_.assert_write_thread();
  Entry entry{.key = key};
  return find_entry(task_.get_point_lookup(), tree_id, mode, entry) ? std::optional(entry)
                                                                    : std::nullopt;
}

std::optional<Entry> SnapshotReader::read_conflict(TreeId tree_id, std::string_view key,
                                                   ConflictUse use) {
  if (task_.find_write_list() != nullptr) return read_entry(tree_id, key, ReadMode::kCurrent);
  task_.assert_write_thread();
  Entry entry{.key = key};
  return find_entry(task_.get_point_lookup(), tree_id, ReadMode::kCurrent, entry, use)
             ? std::optional(entry)
             : std::nullopt;
}

// Completes `entry`, whose key is set, and returns whether it is visible.
bool SnapshotReader::find_entry(TreeLookup& lookup, TreeId tree_id, ReadMode mode, Entry& entry,
                                ConflictUse use) {
  const std::string_view key = entry.key;
  std::unique_ptr<ChainPosition> position;
  while (true) {
    task_.check_interrupts();
    const auto stored_entry =
        lookup.find_value(task_.get_manager().versions.get_pages(), tree_id, key);
    resolver_.check_snapshot(tree_id, mode);
    if (!stored_entry) return false;
    const VersionResolution resolution =
        resolver_.resolve_version(tree_id, *stored_entry, mode, entry, position);
    if (resolution.kind == VersionResolution::Kind::kVisible) return true;
    if (resolution.kind == VersionResolution::Kind::kAbsent) return false;
    if (resolution.kind == VersionResolution::Kind::kPaused) continue;
    if (mode == ReadMode::kCurrent) {
      if (locks_.find_committed_duplicate(tree_id, *stored_entry, *resolution.blocking_write_set,
                                          use, entry))
        return true;
      locks_.wait_for_writer(tree_id, key, *stored_entry, *resolution.blocking_write_set, use);
    } else {
      locks_.wait_for_transaction(*resolution.blocking_write_set, mode);
    }
  }
}

bool SnapshotReader::lock_key_if_present(TreeId tree_id, std::string_view key) {
  const auto is_present = [&] { return read_entry(tree_id, key, ReadMode::kCurrent).has_value(); };
  if (!is_present()) return false;
  if (task_.find_write_list() != nullptr)
    return locks_.lock_key(tree_id, key, LockMode::kForKeyShare);
  task_.assert_write_thread();
  if (!locks_.holds_key_lock(tree_id, key) &&
      locks_.is_key_contended(tree_id, key, LockMode::kForKeyShare)) {
    locks_.wait_for_turn(tree_id, key);
    if (!is_present()) return false;
  }
  locks_.lock_key(tree_id, key, LockMode::kForKeyShare);
  return is_present();
}

bool SnapshotReader::has_changed_since_snapshot(TreeId tree_id, std::string_view key) {
  task_.assert_write_thread();
  TreeLookup lookup;
  Entry entry{.key = key};
  find_entry(lookup, tree_id, ReadMode::kLatest, entry);
  resolver_.check_snapshot(tree_id, ReadMode::kSnapshot);
  return entry.is_newer_than_snapshot;
}

bool SnapshotReader::has_range_changed(TreeId tree_id, const KeyRange& range) {
  task_.assert_write_thread();
  check_snapshot();
  VersionStore& versions = task_.get_manager().versions;
  if (!versions.may_have_unsettled_writes(tree_id)) return false;
  // The transaction's own versions must not hide those that they have replaced.
  const VersionResolver resolver(task_, resolver_.get_snapshot_sequence(), WriteId{});
  const LockTarget target = make_lock_target(range);
  TreeCursor cursor(versions.get_pages(), tree_id);
  for (bool has_entry = cursor.seek_at_or_after(target.begin);
       has_entry && target.extends_to(cursor.get_key());) {
    Entry entry{.key = cursor.get_key()};
    std::unique_ptr<ChainPosition> position;
    const WriteSet* writer =
        resolver.resolve_version(tree_id, cursor.get_value(), ReadMode::kLocking, entry, position)
            .blocking_write_set;
    if (entry.is_newer_than_snapshot) return true;
    if (writer == nullptr) {
      task_.check_interrupts();
      has_entry = cursor.move_next();
    } else {
      const std::string key(entry.key);
      locks_.wait_for_transaction(*writer, ReadMode::kLocking);
      has_entry = cursor.seek_at_or_after(key);
    }
  }
  check_snapshot();
  return false;
}

bool SnapshotReader::has_written_key(TreeId tree_id, std::string_view key, WriteId first_write_id) {
  if (const WriteList* list = task_.find_write_list()) {
    first_write_id = task_.find_worker_handle()->get_recording().resolve_write_id(first_write_id);
    if (const auto* write = list->find_write(tree_id, key, list->get_next_write_id()))
      return list->get_write_id(*write) >= first_write_id;
  }
  TransactionHandle* handle = task_.find_worker_handle();
  if (handle != nullptr && !may_have_written_key(*handle, tree_id, key, first_write_id))
    return false;
  return task_.run_on_write_thread([&]() HOLDFAST_ON_WRITE_THREAD {
    const TransactionTable& table = task_.get_manager().versions.get_table();
    if (!table.has_open_writes(task_.get_session_id(), first_write_id)) return false;
    TreeCursor cursor(task_.get_manager().versions.get_pages(), tree_id);
    if (key.size() > kMaxKeySize || !cursor.seek_exact(key)) return false;
    const std::string_view entry =
        table.skip_rolled_back_versions(tree_id, key, cursor.get_value());
    const WriteSet* write_set =
        entry.empty() ? nullptr : table.find_write_set(decode_version(entry).write_id);
    return write_set != nullptr && write_set->state != WriteState::kPublished &&
           write_set->session_id == task_.get_session_id() && write_set->id >= first_write_id;
  });
}

std::optional<std::int64_t> SnapshotReader::get_counter(TreeId id) {
  return task_.run_on_write_thread(
      [&]() HOLDFAST_ON_WRITE_THREAD { return task_.get_manager().versions.get_counter(id); });
}

bool SnapshotReader::prefetch_entries(std::span<const TreeKey> keys) const {
  if (WorkerLink* link = task_.find_worker_link()) {
    if (!link->get_reader().prefetch_entries(keys)) return false;
    if (link->get_reader().can_read_leaves()) return true;
    for (const TreeKey& key : keys) {
      link->post_to_write_thread([link, tree_id = key.tree_id, bytes = std::string(key.key)] {
        link->get_manager().versions.get_pages().preload_leaf(tree_id, bytes);
      });
    }
    return true;
  }
  task_.assert_write_thread();
  PageStore& pages = task_.get_manager().versions.get_pages();
  if (!pages.prefetch_entries(keys)) return false;
  for (const TreeKey& key : keys) pages.preload_leaf(key.tree_id, key.key);
  return true;
}

std::uint64_t SnapshotReader::estimate_entry_count(TreeId tree_id) const {
  if (WorkerLink* link = task_.find_worker_link())
    return link->get_reader().estimate_entry_count(tree_id);
  task_.assert_write_thread();
  return task_.get_manager().versions.get_pages().get_entry_count(tree_id);
}

std::optional<std::uint64_t> SnapshotReader::get_stable_catalog_version() const {
  if (task_.is_snapshot_expired(resolver_.get_snapshot_sequence())) return std::nullopt;
  if (const TransactionHandle* handle = task_.find_worker_handle()) {
    const auto version = handle->get_link().get_view().stable_catalog_version;
    // The caller omits its reads of the catalog, so the list depends on the version instead.
    if (WriteList* list = handle->find_write_list(); list && !list->get_header().catalog_version)
      list->edit_header().catalog_version = version;
    return version;
  }
  task_.assert_write_thread();
  return task_.get_manager().versions.get_table().get_stable_catalog_version();
}

void SnapshotReader::refresh_snapshot() {
  if (!owns_snapshot_ || (!has_snapshot() && !keeps_snapshot_)) return;
  if (WriteList* list = task_.find_write_list()) list->start_snapshot();
  resolver_.set_snapshot_sequence(task_.get_published_sequence());
  task_.pin_snapshot(resolver_.get_snapshot_sequence());
}

void SnapshotReader::release_snapshot() {
  if (keeps_snapshot_ || !owns_snapshot_) return;
  task_.unpin_snapshot();
  resolver_.set_snapshot_sequence(kNoSnapshot);
}

void SnapshotReader::keep_snapshot() {
  keeps_snapshot_ = true;
  if (!has_snapshot()) refresh_snapshot();
}

void SnapshotReader::restore_snapshot(CommitSequence sequence,
                                      absl::FunctionRef<bool()> is_usable) {
  if (!owns_snapshot_ || task_.is_snapshot_expired(sequence)) return;
  const CommitSequence current_sequence = resolver_.get_snapshot_sequence();
  resolver_.set_snapshot_sequence(sequence);
  if (!is_usable()) resolver_.set_snapshot_sequence(current_sequence);
}

}  // namespace holdfast
