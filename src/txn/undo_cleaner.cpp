#include "txn/undo_cleaner.h"

#include <algorithm>

#include "storage/disk_space.h"
#include "storage/tree_access.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxPurgeBatchSize = 1024;
constexpr std::size_t kMaxImmediateBatchSize = 64;
constexpr std::size_t kMaxImmediateRecordCount = 64;

bool can_forget_immediately(const std::shared_ptr<WriteSet>& write_set) {
  return write_set->state == WriteState::kPublished && !write_set->has_tombstones &&
         write_set->dropped_ids.empty() &&
         write_set->get_undo_log().get_record_count() <= kMaxImmediateRecordCount;
}

}  // namespace

UndoCleaner::UndoCleaner(Scheduler& scheduler, PageStore& store, TransactionTable& table,
                         std::function<void(TreeId)> drop_id)
    : scheduler_(scheduler),
      store_(store),
      table_(table),
      drop_id_(std::move(drop_id)),
      changed_(scheduler),
      task_(scheduler.start_task([this] { run_batches(); })) {}

void UndoCleaner::enqueue_batch(WriteSetList batch) {
  if (batch.empty()) return;
  batches_.push_back(std::move(batch));
  changed_.notify_all();
}

void UndoCleaner::start_purge(Lsn lsn) {
  purged_lsn_ = lsn;
  if (!is_purging_) enqueue_next_purge();
}

void UndoCleaner::enqueue_next_purge() {
  WriteSetList batch = table_.purge_write_sets(purged_lsn_, kMaxPurgeBatchSize);
  // Most commits leave nothing to clean, and waking the task would cost a loop iteration.
  if (batches_.empty() && batch.size() <= kMaxImmediateBatchSize &&
      std::ranges::all_of(batch, can_forget_immediately)) {
    for (const auto& write_set : batch) table_.forget_write_set(*write_set);
    batch.clear();
  }
  is_purging_ = !batch.empty();
  enqueue_batch(std::move(batch));
}

void UndoCleaner::wait_until_idle() {
  changed_.wait_until([this] { return batches_.empty(); });
}

void UndoCleaner::run_batches() {
  while (true) {
    changed_.wait_until([this] { return !batches_.empty(); });
    WriteSetList& batch = batches_.front();
    const bool is_purge = batch.front()->state == WriteState::kPublished;
    clean_batch(batch);
    for (std::shared_ptr<WriteSet>& write_set : batch) {
      table_.forget_write_set(*write_set);
      while (write_set->release_index_slice()) scheduler_.yield_if_due();
      write_set.reset();
      scheduler_.yield_if_due();
    }
    batches_.pop_front();
    if (is_purge) enqueue_next_purge();
    changed_.notify_all();
  }
}

void UndoCleaner::clean_batch(const WriteSetList& batch) {
  const bool is_rollback = batch.front()->state == WriteState::kRolledBack;
  for (const auto& write_set : batch) {
    for (const TreeId id : is_rollback ? write_set->allocated_ids : write_set->dropped_ids) {
      drop_id_(id);
    }
  }

  // One scan per tree serves the whole batch: the pieces of a bulk load overlap in every index.
  std::vector<InsertedRange> ranges;
  WriteId newest_write_id{};
  for (const auto& write_set : batch) {
    scheduler_.yield_if_due();
    if (!is_rollback && !write_set->has_tombstones) continue;
    newest_write_id = std::max(newest_write_id, write_set->id);
    for (const InsertedRange& range : write_set->inserted_ranges) {
      include_key(ranges, range.tree_id, range.first_key);
      include_key(ranges, range.tree_id, range.last_key);
    }
    RecordLog<UndoRecord>::Cursor cursor;
    while (const auto record = write_set->get_undo_log().read_record(cursor)) {
      clean_entry(record->tree_id, record->key, record->previous_entry.size());
      scheduler_.yield_if_due();
    }
  }
  for (const InsertedRange& range : ranges) clean_range(range, newest_write_id);
}

void UndoCleaner::clean_range(const InsertedRange& range, WriteId newest_write_id) {
  TreeCursor cursor(store_, range.tree_id);
  std::string key;
  for (bool has_entry = cursor.seek_at_or_after(range.first_key);
       has_entry && cursor.get_key() <= range.last_key; has_entry = cursor.move_next()) {
    const WriteId write_id = decode_version(cursor.get_value()).write_id;
    if (write_id <= newest_write_id && table_.find_write_set(write_id) != nullptr) {
      key = cursor.get_key();
      clean_entry(range.tree_id, key, 0);
    }
    scheduler_.yield_if_due();
  }
}

void UndoCleaner::clean_entry(TreeId tree_id, std::string_view key, std::size_t max_entry_size) {
  store_.get_disk_space().wait_for_checkpoint_if_exhausted();
  while (true) {
    TreeSlot slot(store_, tree_id, key, max_entry_size);
    const std::optional<std::string_view> entry = slot.get_value();
    if (!entry) return;
    const WriteSet* writer = table_.find_write_set(decode_version(*entry).write_id);
    if (writer != nullptr && writer->state == WriteState::kReserved) return;
    const std::string_view clean_entry = table_.skip_rolled_back_versions(tree_id, key, *entry);
    if (clean_entry.empty() || is_purged_tombstone(decode_version(clean_entry))) {
      slot.erase_entry();
      return;
    }
    if (clean_entry.data() == entry->data()) return;
    if (clean_entry.size() <= max_entry_size) {
      slot.put_value(clean_entry);
      return;
    }
    max_entry_size = clean_entry.size();
  }
}

bool UndoCleaner::is_purged_tombstone(const Version& version) const {
  if (!version.is_tombstone) return false;
  const WriteSet& write_set = *table_.find_write_set(version.write_id);
  return write_set.state == WriteState::kPublished && write_set.commit_lsn <= purged_lsn_;
}

}  // namespace holdfast
