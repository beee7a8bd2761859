#include "txn/undo_cleaner.h"

#include <algorithm>
#include <map>
#include <span>

#include "storage/disk_space.h"
#include "storage/tree_access.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxPurgeBatchSize = 1024;
constexpr std::size_t kMaxImmediateBatchSize = 64;
constexpr std::size_t kMaxImmediateRecordCount = 64;

bool can_forget_immediately(const std::shared_ptr<WriteSet>& write_set) {
  return !write_set->has_tombstones && write_set->dropped_ids.empty() &&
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
      rollback_task_(scheduler.start_task([this] { run_rollbacks(); })),
      scan_task_(scheduler.start_task([this] { run_scans(); })),
      purge_task_(scheduler.start_task([this] { run_purges(); })) {}

void UndoCleaner::enqueue_rollback(WriteSetList batch) {
  if (batch.empty()) return;
  rollback_batches_.push_back(std::move(batch));
  changed_.notify_all();
}

void UndoCleaner::start_purge(CommitSequence sequence) {
  purged_sequence_ = sequence;
  if (!is_purging()) take_purged_sets();
}

void UndoCleaner::take_purged_sets() {
  purged_sets_ = table_.purge_write_sets(purged_sequence_, kMaxPurgeBatchSize);
  // Most commits leave nothing to clean, and waking the task would cost a loop iteration.
  if (purged_sets_.size() <= kMaxImmediateBatchSize &&
      std::ranges::all_of(purged_sets_, can_forget_immediately)) {
    for (const auto& write_set : purged_sets_) table_.forget_write_set(*write_set);
    purged_sets_.clear();
  } else {
    changed_.notify_all();
  }
}

void UndoCleaner::wait_until_idle() {
  changed_.wait_until([this] { return !is_rolling_back() && !is_purging(); });
}

void UndoCleaner::run_rollbacks() {
  while (true) {
    changed_.wait_until([this] { return !rollback_batches_.empty(); });
    WriteSetList& batch = rollback_batches_.front();
    for (const auto& write_set : batch) {
      std::ranges::for_each(write_set->allocated_ids, drop_id_);
      scheduler_.yield_if_due();
    }
    for (const auto& write_set : batch) clean_records(*write_set, [] {});
    const auto inserting_sets = std::ranges::partition(batch, [this](const auto& write_set) {
      scheduler_.yield_if_due();
      return write_set->inserted_ranges.empty();
    });
    if (!inserting_sets.empty()) {
      if (scan_batches_.size() < 2) scan_batches_.emplace_back();
      std::ranges::move(inserting_sets, std::back_inserter(scan_batches_.back()));
      batch.erase(inserting_sets.begin(), inserting_sets.end());
    }
    forget_write_sets(batch);
    rollback_batches_.pop_front();
    changed_.notify_all();
  }
}

void UndoCleaner::run_scans() {
  while (true) {
    changed_.wait_until([this] { return !scan_batches_.empty(); });
    clean_ranges(scan_batches_.front());
    forget_write_sets(scan_batches_.front());
    scan_batches_.pop_front();
    changed_.notify_all();
  }
}

// Every tombstone has an undo record, so a purge scans no inserted range.
void UndoCleaner::run_purges() {
  while (true) {
    changed_.wait_until([this] { return is_purging(); });
    drop_purged_ids(0);
    // NOLINTNEXTLINE(modernize-loop-convert): extend_purge() appends to the list.
    for (std::size_t index = 0; index < purged_sets_.size(); ++index) {
      WriteSet& write_set = *purged_sets_[index];
      if (write_set.has_tombstones) clean_records(write_set, [this] { extend_purge(); });
    }
    forget_write_sets(purged_sets_);
    take_purged_sets();
    changed_.notify_all();
  }
}

void UndoCleaner::drop_purged_ids(std::size_t first_index) {
  for (const auto& write_set : std::span(purged_sets_).subspan(first_index)) {
    std::ranges::for_each(write_set->dropped_ids, drop_id_);
  }
}

// A later DROP or TRUNCATE may free the disk space for which the purge waits.
void UndoCleaner::extend_purge() {
  const std::size_t first_index = purged_sets_.size();
  std::ranges::move(table_.purge_write_sets(purged_sequence_, kMaxPurgeBatchSize),
                    std::back_inserter(purged_sets_));
  drop_purged_ids(first_index);
}

void UndoCleaner::forget_write_sets(WriteSetList& write_sets) {
  for (std::shared_ptr<WriteSet>& write_set : write_sets) {
    table_.forget_write_set(*write_set);
    while (write_set->release_index_slice()) scheduler_.yield_if_due();
    write_set.reset();
    scheduler_.yield_if_due();
  }
}

void UndoCleaner::clean_records(WriteSet& write_set, absl::FunctionRef<void()> on_wait) {
  scheduler_.yield_if_due();
  while (const std::optional<UndoRecord> record = write_set.find_uncleaned_record()) {
    clean_entry(record->tree_id, record->key, on_wait);
    table_.skip_cleaned_record(write_set);
    store_.get_disk_space().measure_after_writes();
    scheduler_.yield_if_due();
  }
}

// Overlapping ranges are scanned once: the pieces of a bulk load overlap in every index, and so do
// repeated attempts.
void UndoCleaner::clean_ranges(const WriteSetList& write_sets) {
  std::multimap<std::pair<TreeId, std::string_view>, std::string_view> last_keys_by_start;
  for (const auto& write_set : write_sets) {
    for (const InsertedRange& range : write_set->inserted_ranges) {
      last_keys_by_start.insert({{range.tree_id, range.first_key}, range.last_key});
    }
    scheduler_.yield_if_due();
  }
  std::pair<TreeId, std::string_view> scanned_end;
  for (const auto& [start, last_key] : last_keys_by_start) {
    const std::pair end(start.first, last_key);
    if (end <= scanned_end) continue;
    clean_range(start.first, std::max(start, scanned_end).second, last_key);
    scanned_end = end;
  }
}

void UndoCleaner::clean_range(TreeId tree_id, std::string_view first_key,
                              std::string_view last_key) {
  TreeCursor cursor(store_, tree_id);
  for (bool has_entry = cursor.seek_at_or_after(first_key);
       has_entry && cursor.get_key() <= last_key; has_entry = cursor.move_next()) {
    const WriteSet* writer = table_.find_write_set(decode_version(cursor.get_value()).write_id);
    if (writer != nullptr && writer->state == WriteState::kRolledBack) {
      clean_entry(tree_id, cursor.get_key(), [] {});
      store_.get_disk_space().measure_after_writes();
    }
    scheduler_.yield_if_due();
  }
}

// Waits for disk space only if the entry must change, so that DROP and TRUNCATE end the wait.
void UndoCleaner::clean_entry(TreeId tree_id, std::string_view key,
                              absl::FunctionRef<void()> on_wait) {
  for (DiskSpace& space = store_.get_disk_space();; space.wait_for_measurement(), on_wait()) {
    TreeSlot slot(store_, tree_id, key, kMaxValueSize);
    const std::optional<std::string_view> entry = slot.get_value();
    if (!entry) return;
    const WriteSet* writer = table_.find_write_set(decode_version(*entry).write_id);
    if (writer != nullptr && writer->state == WriteState::kReserved) return;
    const std::string_view clean_entry = table_.skip_rolled_back_versions(tree_id, key, *entry);
    const bool is_absent = clean_entry.empty() || is_purged_tombstone(decode_version(clean_entry));
    if (!is_absent && clean_entry.data() == entry->data()) return;
    if (!space.can_change_pages()) continue;
    if (is_absent) {
      slot.erase_entry();
    } else {
      slot.put_value(clean_entry);
    }
    return;
  }
}

bool UndoCleaner::is_purged_tombstone(const Version& version) const {
  if (!version.is_tombstone) return false;
  const WriteSet& write_set = *table_.find_write_set(version.write_id);
  return write_set.state == WriteState::kPublished && write_set.commit_sequence <= purged_sequence_;
}

}  // namespace holdfast
