// The part of SnapshotReader and Scanner that runs on a worker thread.
//
// A worker resolves each version while it holds the latch of its leaf, and copies the result. The
// write set of a rolled-back version is forgotten only after its entries were restored, which needs
// that latch. So a missing write set means "visible" here too. Whatever needs a wait, a very large
// value or a long version chain is read by the write thread instead.

#include <algorithm>
#include <string>

#include "txn/scanner.h"
#include "txn/transaction_handle.h"

namespace holdfast {
namespace {

using storage::SeekMode;

constexpr std::size_t kMaxLatchedVersionCount = 64;
constexpr std::size_t kMaxBatchEntryCount = 4096;
constexpr std::size_t kMaxBatchSize = std::size_t{256} << 10;
// A longer scan does not count as a use of its leaves.
constexpr std::uint32_t kShortScanLeafCount = 5;
constexpr std::uint32_t kPrefetchDistance = 16;
constexpr std::uint32_t kSkipPrefetchDistance = 64;
constexpr std::size_t kMaxPrefetchSize = 256;  // Of one cell.

// Returns whether SKIP LOCKED can pass every entry that `write_id` has erased, because its row is
// either gone from the snapshot or locked by the eraser.
bool can_skip_tombstones(const StatementTask& task, WriteId write_id,
                         CommitSequence snapshot_sequence) {
  const WriteThreadView& view = task.find_worker_link()->get_view();
  return !view.has_deferred_changes &&
         task.visit_latched_write_set(write_id, [&](const WriteSet* write_set) {
           if (write_set == nullptr) return true;
           if (write_set->state == WriteState::kPublished &&
               write_set->commit_sequence <= view.published_sequence)
             return write_set->commit_sequence <= snapshot_sequence;
           return write_set->session_id != task.get_session_id() && !write_set->is_undone();
         });
}

}  // namespace

bool SnapshotReader::may_have_written_key(TransactionHandle& handle, TreeId tree_id,
                                          std::string_view key, WriteId first_write_id) {
  const TransactionSummary summary = handle.get_summary();
  if (!summary.has_writes || summary.next_write_id <= first_write_id) return false;
  bool is_older = false;
  handle.get_link().get_reader().visit_leaf(
      tree_id, {key, SeekMode::kExact}, [&](const storage::TreeNode& leaf, std::uint32_t index) {
        const storage::NodeEntry stored = leaf.get_entry(index);
        is_older = !stored.is_overflow && decode_version(stored.value).write_id < first_write_id;
      });
  return !is_older;
}

[[gnu::always_inline]] inline bool SnapshotReader::copy_visible_version(
    WorkerLink& link, TreeId tree_id, const storage::NodeEntry& stored, ReadMode mode,
    EntryBuffer& buffer) const {
  if (stored.is_overflow) [[unlikely]] {
    const auto value = link.get_reader().read_overflow_value(tree_id, stored);
    return value && copy_recent_version(link, tree_id, {stored.key, *value}, mode, buffer);
  }
  const Version version = decode_version(stored.value);
  if (version.write_id >= link.get_view().settled_write_id)
    return copy_recent_version(link, tree_id, stored, mode, buffer);
  if (!version.is_tombstone) buffer.append_entry({stored.key, version.payload});
  return true;
}

bool SnapshotReader::copy_recent_version(WorkerLink& link, TreeId tree_id,
                                         const storage::NodeEntry& stored, ReadMode mode,
                                         EntryBuffer& buffer) const {
  Entry entry{.key = stored.key};
  std::string previous_entry;
  std::string_view stored_entry = stored.value;
  for (std::size_t version_count = 0; !stored_entry.empty(); ++version_count) {
    const Version version = decode_version(stored_entry);
    const Visibility visibility =
        task_.visit_latched_write_set(version.write_id, [&](const WriteSet* write_set) {
          if (link.get_view().has_deferred_changes && write_set != nullptr &&
              !write_set->has_ended())
            return Visibility::kBlocked;
          const Visibility result =
              resolver_.get_visibility(write_set, mode, link.get_view().published_sequence, entry);
          if (result == Visibility::kHidden)
            previous_entry = write_set->find_previous_entry(tree_id, entry.key);
          return result;
        });
    if (visibility == Visibility::kBlocked || version_count == kMaxLatchedVersionCount)
      return false;
    if (visibility == Visibility::kVisible) {
      entry.value = version.payload;
      if (!version.is_tombstone) buffer.append_entry(entry);
      break;
    }
    stored_entry = previous_entry;
  }
  return true;
}

std::optional<Entry> SnapshotReader::copy_entry(WorkerLink& link, TreeId tree_id,
                                                std::string_view key, ReadMode mode) {
  task_.check_interrupts();
  point_buffer_.clear();
  bool is_copied = false;
  const TreeReader::Result result =
      key.size() > kMaxKeySize
          ? TreeReader::Result::kAbsent
          : link.get_reader().fetch_leaf(tree_id, {key, SeekMode::kExact},
                                         [&](const storage::TreeNode& leaf, std::uint32_t index) {
                                           is_copied = copy_visible_version(link, tree_id,
                                                                            leaf.get_entry(index),
                                                                            mode, point_buffer_);
                                         });
  resolver_.check_snapshot(tree_id, mode);
  if (result != TreeReader::Result::kAbsent && !is_copied) {
    task_.run_on_write_thread([&] {
      if (const std::optional<Entry> entry = read_entry(tree_id, key, mode))
        point_buffer_.append_entry(*entry);
    });
  }
  Entry entry;
  if (!point_buffer_.take_entry(entry)) return std::nullopt;
  entry.key = key;
  return entry;
}

void Scanner::fill_buffer() {
  buffer_.clear();
  WorkerLink* link = task_.find_worker_link();
  if (link == nullptr || !copy_from_leaf(*link)) {
    if (buffer_.get_size() == 0) task_.run_on_write_thread([this] { copy_on_write_thread(); });
  }
  batch_entry_count_ = std::min(8 * batch_entry_count_, kMaxBatchEntryCount);
}

bool Scanner::copy_from_leaf(WorkerLink& link) {
  const bool is_forward = direction_ == ScanDirection::kForward;
  storage::SeekRequest request{.mode = SeekMode::kLast,
                               .is_sequential = ++copied_leaf_count_ > kShortScanLeafCount};
  if (is_forward) {
    request.key = truncate_bound(range_.begin);
    request.mode = SeekMode::kAtOrAfter;
  } else if (range_.end) {
    request.key = truncate_bound(*range_.end);
    request.mode = SeekMode::kBefore;
  }
  bool is_complete = true;
  const TreeReader::Result result = link.get_reader().fetch_leaf(
      tree_id_, request, [&](const storage::TreeNode& leaf, std::uint32_t index) {
        is_complete =
            is_forward ? copy_entries<1>(link, leaf, index) : copy_entries<-1>(link, leaf, index);
      });
  reader_.resolver_.check_snapshot(tree_id_, mode_);
  is_finished_ |= result == TreeReader::Result::kAbsent;
  return is_complete && result != TreeReader::Result::kNotResident;
}

template <int kStep>
bool Scanner::copy_entries(WorkerLink& link, const storage::TreeNode& leaf,
                           std::uint32_t first_index) {
  // The entries of the range are those from `first_index` on, before `end_index`.
  const std::int64_t leaf_end_index = kStep > 0 ? std::int64_t{leaf.get_entry_count()} : -1;
  std::int64_t end_index = leaf_end_index;
  if (kStep < 0) {
    end_index = std::min<std::int64_t>(
        first_index, std::int64_t{leaf.search_key(truncate_bound(range_.begin)).index} - 1);
  } else if (range_.end) {
    end_index = std::max(first_index, leaf.search_key(truncate_bound(*range_.end)).index);
  }
  const std::string_view suffix = key_suffix_hint_;
  const std::int64_t distance =
      kStep * std::int64_t{suffix.empty() ? kPrefetchDistance : kSkipPrefetchDistance};
  const std::size_t prefetch_size =
      suffix.empty() ? std::min(leaf.get_mean_cell_size(), kMaxPrefetchSize) : 1;
  for (std::int64_t offset = 0; offset != distance && first_index + offset != end_index;
       offset += kStep) {
    leaf.prefetch_cell(first_index + offset, prefetch_size);
  }
  if (kStep > 0 && end_index == leaf_end_index) {
    link.get_reader().prefetch_next_leaf(leaf.get_entry_count());
  }

  bool is_complete = true;
  std::optional<WriteId> skipped_write_id;
  std::int64_t index = first_index;
  for (std::size_t count = 0; index != end_index && count < batch_entry_count_; index += kStep) {
    if (kStep * (index + distance) < kStep * end_index)
      leaf.prefetch_cell(index + distance, prefetch_size);
    const std::string_view key = leaf.get_key(index);
    if (!suffix.empty() && (key.empty() || key.back() != suffix.back() || !key.ends_with(suffix)))
      continue;
    const storage::NodeEntry stored = leaf.get_entry(index);
    if (is_skipped_ && !stored.is_overflow) [[unlikely]] {
      const Version version = decode_version(stored.value);
      if (version.is_tombstone &&
          (version.write_id == skipped_write_id ||
           can_skip_tombstones(task_, version.write_id,
                               reader_.resolver_.get_snapshot_sequence()))) {
        skipped_write_id = version.write_id;
        continue;
      }
      if (version.write_id >= link.get_view().settled_write_id && is_skipped_(key)) continue;
    }
    is_complete = reader_.copy_visible_version(link, tree_id_, stored, mode_, buffer_);
    if (!is_complete) break;
    // An overflow value ends the batch, which bounds its size and the time under the latch.
    count += stored.is_overflow ? batch_entry_count_ : 1;
  }
  is_finished_ = index == end_index && end_index != leaf_end_index;
  if (!is_finished_ && index != first_index) skip_through(leaf.get_key(index - kStep));
  return is_complete;
}

void Scanner::copy_on_write_thread() {
  Scanner scanner(reader_, tree_id_, range_, direction_, mode_);
  scanner.set_key_suffix_hint(key_suffix_hint_);
  std::string last_key;
  for (std::size_t count = 0; count < batch_entry_count_ && buffer_.get_size() < kMaxBatchSize;
       ++count) {
    // The caller may never ask for an entry after the first, so none of those is worth a wait.
    scanner.stops_at_writer_ = count > 0;
    const Entry* entry = scanner.read_next();
    if (entry == nullptr) {
      is_finished_ = !scanner.has_stopped_at_writer_;
      break;
    }
    buffer_.append_entry(*entry);
    last_key = entry->key;
  }
  skip_through(last_key);
}

void Scanner::skip_through(std::string_view key) {
  if (direction_ == ScanDirection::kForward) {
    range_.begin = get_next_key(key);
  } else {
    range_.end = key;
  }
}

}  // namespace holdfast
