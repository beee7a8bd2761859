#include "txn/change_feed.h"

#include <algorithm>

namespace holdfast {

std::size_t ChangeFeed::advance_snapshot(Visitor visit_old, Visitor visit_new) {
  std::unique_ptr<DataAccess> new_snapshot = take_snapshot();
  const RangeEndsByBegin ranges = find_changed_ranges(new_snapshot->get_snapshot_lsn());
  const std::size_t old_count = visit_ranges(*snapshot_, ranges, visit_old);
  snapshot_ = std::move(new_snapshot);
  return old_count + visit_ranges(*snapshot_, ranges, visit_new);
}

std::unique_ptr<DataAccess> ChangeFeed::take_snapshot() const {
  HOLDFAST_CHECK(access_.is_on_write_thread());
  return std::make_unique<DataAccess>(access_.manager_, access_.session_id_,
                                      access_.get_interrupts());
}

ChangeFeed::RangeEndsByBegin ChangeFeed::find_changed_ranges(Lsn last_lsn) {
  const TransactionTable& table = access_.manager_.versions.get_table();
  RangeEndsByBegin ranges;
  for (Lsn lsn = snapshot_->get_snapshot_lsn();;) {
    check_interrupts_and_snapshot();
    const WriteSetList write_sets = table.list_next_publication(lsn);
    if (write_sets.empty() || write_sets.front()->commit_lsn > last_lsn) return ranges;
    lsn = write_sets.front()->commit_lsn;
    for (const auto& write_set : write_sets) add_changed_ranges(*write_set, ranges);
  }
}

void ChangeFeed::add_changed_ranges(const WriteSet& write_set, RangeEndsByBegin& ranges) {
  const auto add_range = [&](std::string_view first_key, std::string_view last_key) {
    std::string& end = ranges[std::string(first_key)];
    end = std::max(end, get_next_key(last_key));
  };
  for (const InsertedRange& range : write_set.inserted_ranges) {
    if (range.tree_id == tree_id_) add_range(range.first_key, range.last_key);
  }
  RecordLog<UndoRecord>::Cursor cursor;
  while (const auto record = write_set.get_undo_log().read_record(cursor)) {
    if (record->tree_id == tree_id_) add_range(record->key, record->key);
    check_interrupts_and_snapshot();
  }
}

std::size_t ChangeFeed::visit_ranges(DataAccess& snapshot, const RangeEndsByBegin& ranges,
                                     Visitor visit) {
  std::size_t entry_count = 0;
  std::string visited_end;
  for (const auto& [begin, end] : ranges) {
    access_.check_interrupts();
    if (end <= visited_end) continue;
    entry_count += visit_range(snapshot, {std::max(begin, visited_end), end}, visit);
    visited_end = end;
  }
  return entry_count;
}

std::size_t ChangeFeed::visit_range(DataAccess& snapshot, KeyRange range, Visitor visit) {
  std::size_t entry_count = 0;
  Scanner scanner(snapshot, tree_id_, std::move(range), ScanDirection::kForward,
                  ReadMode::kSnapshot);
  for (; const Entry* entry = scanner.read_next(); ++entry_count) {
    on_progress_();
    visit(*entry);
  }
  return entry_count;
}

void ChangeFeed::check_interrupts_and_snapshot() {
  on_progress_();
  access_.check_interrupts();
  snapshot_->check_snapshot(tree_id_, ReadMode::kSnapshot);
}

}  // namespace holdfast
