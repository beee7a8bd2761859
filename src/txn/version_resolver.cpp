#include "txn/version_resolver.h"

#include "txn/transaction_handle.h"

namespace holdfast {
namespace {

constexpr std::size_t kVersionCountPerStep = 64;

// Returns whether a read that has skipped a version of `write_set` may continue below it after a
// suspension.
bool can_resume_after(const WriteSet& write_set, ReadMode mode) {
  return mode == ReadMode::kSnapshot ||
         (mode == ReadMode::kLatest && write_set.state != WriteState::kPublished);
}

}  // namespace

VersionResolution VersionResolver::resolve_version(TreeId tree_id, std::string_view stored_entry,
                                                   ReadMode mode, Entry& entry,
                                                   std::unique_ptr<ChainPosition>& position) const {
  const TransactionTable& table = task_.get_manager().versions.get_table();
  entry.is_newer_than_snapshot = false;
  entry.is_from_current_command = false;
  const std::string_view tree_entry = stored_entry;
  if (position) {
    stored_entry = resume_chain(tree_id, stored_entry, mode, entry.key, *position);
    position.reset();
  }
  for (std::size_t version_count = 1; !stored_entry.empty(); ++version_count) {
    const Version version = decode_version(stored_entry);
    const WriteSet* write_set = table.find_write_set(version.write_id);
    const Visibility visibility =
        get_visibility(write_set, mode, SnapshotHorizon::kUnbounded, entry);
    if (visibility == Visibility::kBlocked) return {VersionResolution::Kind::kBlocked, write_set};
    if (visibility == Visibility::kVisible) {
      entry.value = version.payload;
      if (entry.is_newer_than_snapshot && tree_id >= kFirstUserTree &&
          task_.find_session_handle() != nullptr)
        task_.find_session_handle()->get_snapshot_log().observe_commit(write_set->commit_sequence);
      return {version.is_tombstone ? VersionResolution::Kind::kAbsent
                                   : VersionResolution::Kind::kVisible,
              {}};
    }
    if (version_count >= kVersionCountPerStep && can_resume_after(*write_set, mode)) {
      position = std::make_unique<ChainPosition>(write_set->id, decode_version(tree_entry).write_id,
                                                 std::string(entry.key));
      return {VersionResolution::Kind::kPaused, {}};
    }
    stored_entry = write_set->is_undone() && !can_resume_after(*write_set, mode)
                       ? table.skip_versions_in_same_state(*write_set, tree_id, entry.key)
                       : write_set->find_previous_entry(tree_id, entry.key);
  }
  return {VersionResolution::Kind::kAbsent, {}};
}

std::string_view VersionResolver::resume_chain(TreeId tree_id, std::string_view stored_entry,
                                               ReadMode mode, std::string_view key,
                                               const ChainPosition& position) const {
  const WriteSet* write_set =
      task_.get_manager().versions.get_table().find_write_set(position.write_id);
  if (write_set == nullptr || position.key != key || !can_resume_after(*write_set, mode))
    return stored_entry;
  // Undone versions are forgotten or discarded once the tree entry no longer leads to them.
  if (write_set->is_undone() && decode_version(stored_entry).write_id != position.stored_write_id)
    return stored_entry;
  return write_set->find_previous_entry(tree_id, key);
}

}  // namespace holdfast
