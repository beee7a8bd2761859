#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "logical/change_scanner.h"
#include "logical/lag_tracker.h"
#include "logical/sender_state.h"
#include "txn/slot_manager.h"

namespace holdfast::logical {

struct CommitHeader {
  LogPosition position{};
  WallTime time;
  std::uint32_t transaction_id = 0;
};

// Consecutive changes of one committed transaction.
struct TransactionPart {
  CommitHeader commit;
  std::size_t size = 0;  // In ChangeBatch::changes.
  bool is_last = false;
};

struct ChangeBatch {
  std::vector<LoggedDescription> descriptions;  // Those that no earlier batch of the reader had.
  std::vector<TransactionPart> parts;           // In commit order.
  std::string changes;                          // Encoded BufferedChanges.
  StreamPosition end_position;
  bool is_at_end = false;  // Of the settled log.
};

// Collects the logged changes of the settled log by transaction. It belongs to the write thread,
// and decodes no row.
class ChangeReader final : public SlotReader {
 public:
  // Precondition: `position` is not before the slot's confirmed position.
  ChangeReader(StatementTask& task, SlotManager& slots, std::string slot_name,
               StreamPosition position);

  // Adds a bounded amount to `batch`. Suspends. Throws 55000 if the WAL has been recycled, and the
  // reader is unusable after any exception.
  void extend_batch(ChangeBatch& batch, StatementTask& task);
  // Advances the slot, and lets it free the WAL that the commits from `position` on do not need.
  void confirm_position(LogPosition position);

  // Samples the lag. See LagTracker::is_falling_behind().
  [[nodiscard]] bool is_falling_behind(TimePoint now);

  [[nodiscard]] std::uint64_t take_spilled_size() { return buffer_.take_spilled_size(); }
  [[nodiscard]] LogPosition get_scanned_position() const {
    return get_frame_end_position(scanned_lsn_);
  }

 private:
  struct CommittedChanges {
    CommitHeader commit;
    ChangeBuffer::Ranges ranges;
    std::size_t consumed_range_count = 0;
    std::uint64_t consumed_size = 0;
  };

  void store_annotations(const SettledEntry& entry, ChangeBatch& batch);
  void finish_transactions(const SettledEntry& entry, StatementTask& task);
  [[nodiscard]] ChangeBuffer::Ranges take_ranges(std::span<const WriteId> write_ids,
                                                 StatementTask& task);
  void move_changes(ChangeBatch& batch, StatementTask& task);
  [[nodiscard]] std::string_view read_range(const ChangeBuffer::Range& range, StatementTask& task);
  void add_restart_point(TimePoint now);

  SlotManager& slots_;
  std::string slot_name_;
  ChangeScanner scanner_;
  std::optional<ChangeScanner> second_scanner_;  // For the ranges that `buffer_` has discarded.
  std::string scanned_range_;
  StreamPosition position_;
  Lsn scanned_lsn_{};
  absl::flat_hash_set<std::uint64_t> description_hashes_;
  ChangeBuffer buffer_;
  absl::flat_hash_map<WriteId, ChangeBuffer::Ranges> ranges_by_write_id_;
  std::deque<CommittedChanges> committed_;
  std::deque<CommittedLogCursor> restart_points_;  // Not yet confirmed.
  TimePoint next_restart_point_time_ = TimePoint::min();
  std::size_t size_since_restart_point_ = 0;
  LagTracker lag_tracker_;
  LagTracker::Sample lag_sample_;
  Lsn sampled_lsn_{};  // `lag_sample_.unread_size` is that of the WAL after it.
};

// pg_replication_slot_advance(), on the write thread. Returns the new confirmed position.
LogPosition skip_changes(StatementTask& task, const std::string& slot_name,
                         LogPosition position) HOLDFAST_ON_WRITE_THREAD;

}  // namespace holdfast::logical
