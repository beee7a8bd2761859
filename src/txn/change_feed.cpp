#include "txn/change_feed.h"

#include <algorithm>

namespace holdfast {

namespace {

// Recording inserts costs a writer at most transaction_memory_limit divided by this.
constexpr std::size_t kRecordingMemoryDivisor = 64;

}  // namespace

ChangeFeed::ChangeFeed(DataAccess& access, TreeId tree_id,
                       std::optional<CommitSequence> first_sequence,
                       std::function<void()> on_progress)
    : access_(access),
      tree_id_(tree_id),
      on_progress_(std::move(on_progress)),
      snapshot_(take_snapshot(first_sequence)),
      counted_sequence_(snapshot_->get_reader().get_snapshot_sequence()) {
  access_.get_manager().versions.start_recording_inserts(
      tree_id_, access_.get_manager().transaction_memory_limit / kRecordingMemoryDivisor);
}

ChangeFeed::~ChangeFeed() { access_.get_manager().versions.stop_recording_inserts(tree_id_); }

void ChangeFeed::record_inserts_until_end() {
  access_.assert_write_thread();
  TransactionManager& manager = access_.get_manager();
  manager.versions.record_inserts_until_end(
      access_.get_session_id(), tree_id_,
      manager.transaction_memory_limit / kRecordingMemoryDivisor);
}

std::size_t ChangeFeed::advance_snapshot(Visitor visit_old, Visitor visit_new,
                                         StepCounter count_steps) {
  std::unique_ptr<DataAccess> new_snapshot = take_snapshot();
  const RangeEndsByBegin ranges =
      find_changed_ranges(new_snapshot->get_reader().get_snapshot_sequence(), count_steps);
  const std::size_t old_count = visit_ranges(*snapshot_, ranges, visit_old, count_steps);
  snapshot_ = std::move(new_snapshot);
  return old_count + visit_ranges(*snapshot_, ranges, visit_new, count_steps);
}

void ChangeFeed::reset_new_step_count() {
  counted_sequence_ = take_snapshot()->get_reader().get_snapshot_sequence();
}

std::size_t ChangeFeed::count_new_steps() {
  // Only the write sets after `snapshot_` are certain to be retained.
  const CommitSequence previous_sequence =
      std::max(counted_sequence_, snapshot_->get_reader().get_snapshot_sequence());
  reset_new_step_count();
  std::size_t change_count = 0;
  visit_changes(previous_sequence, counted_sequence_,
                [&](std::string_view, std::string_view) { ++change_count; });
  return change_count * kStepCountPerChange;
}

std::unique_ptr<DataAccess> ChangeFeed::take_snapshot(
    std::optional<CommitSequence> sequence) const {
  access_.assert_write_thread();
  return std::make_unique<DataAccess>(access_.get_manager(), access_.get_session_id(),
                                      access_.get_interrupts(),
                                      AccessOptions{.snapshot_sequence = sequence});
}

ChangeFeed::RangeEndsByBegin ChangeFeed::find_changed_ranges(CommitSequence last_sequence,
                                                             StepCounter count_steps) {
  RangeEndsByBegin ranges;
  const auto add_range = [&](std::string_view first_key, std::string_view last_key) {
    const auto [range, is_new] = ranges.try_emplace(std::string(first_key));
    range->second = std::max(range->second, get_next_key(last_key));
    count_steps(is_new ? 1 : kStepCountPerChange);
  };
  visit_changes(snapshot_->get_reader().get_snapshot_sequence(), last_sequence, add_range);
  return ranges;
}

void ChangeFeed::visit_changes(CommitSequence previous_sequence, CommitSequence last_sequence,
                               ChangeVisitor visit) {
  access_.assert_write_thread();
  const TransactionTable& table = access_.get_manager().versions.get_table();
  table.visit_publications(previous_sequence, last_sequence, [&](const WriteSet& write_set) {
    visit_changes(write_set, visit);
    check_interrupts_and_snapshot();
  });
  check_interrupts_and_snapshot();
}

void ChangeFeed::visit_changes(const WriteSet& write_set, ChangeVisitor visit) {
  for (const InsertedRange& range : write_set.inserted_ranges) {
    if (range.tree_id == tree_id_) visit(range.first_key, range.last_key);
  }
  RecordLog<UndoRecord>::Cursor cursor;
  while (const auto record = write_set.get_undo_log().read_record(cursor)) {
    if (record->tree_id == tree_id_) visit(record->key, record->key);
    check_interrupts_and_snapshot();
  }
}

std::size_t ChangeFeed::visit_ranges(DataAccess& snapshot, const RangeEndsByBegin& ranges,
                                     Visitor visit, StepCounter count_steps) {
  std::size_t entry_count = 0;
  std::string visited_end;
  for (const auto& [begin, end] : ranges) {
    on_progress_();
    count_steps(1);
    access_.check_interrupts();
    if (end <= visited_end) continue;
    bool is_first_entry = true;
    entry_count +=
        visit_range(snapshot, {std::max(begin, visited_end), end}, [&](const Entry& entry) {
          visit(entry);
          if (!std::exchange(is_first_entry, false)) count_steps(kStepCountPerChange);
        });
    visited_end = end;
  }
  return entry_count;
}

std::size_t ChangeFeed::visit_range(DataAccess& snapshot, KeyRange range, Visitor visit) {
  std::size_t entry_count = 0;
  Scanner scanner(snapshot.get_reader(), tree_id_, std::move(range), ScanDirection::kForward,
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
  snapshot_->get_reader().check_snapshot();
}

}  // namespace holdfast
