#pragma once

#include <absl/container/flat_hash_map.h>

#include "logical/change_buffer.h"
#include "txn/committed_log_reader.h"
#include "txn/slot_manager.h"

namespace holdfast::logical {

// The whole changes of a settled log, in log order.
class ChangeScanner {
 public:
  struct Change {
    WriteId write_id;
    Lsn first_lsn;           // Of its first fragment.
    BufferedChange content;  // Valid until the next call.
  };

  // Starts after `start_lsn`. The first change of a write set may then lack its first fragments.
  ChangeScanner(Scheduler& scheduler, const SlotManager& slots, Lsn start_lsn,
                std::string slot_name)
      : log_(scheduler, slots.get_wal(), {start_lsn, start_lsn}, &slots.get_peer_log()),
        slot_name_(std::move(slot_name)),
        start_lsn_(start_lsn) {}

  // Moves to the next entry, and returns it, or null at the end of the settled log. Suspends.
  // Throws 55000 if every node has recycled the WAL, 57P03 if only an absent node has it, and XX001
  // if it is damaged.
  const SettledEntry* read_entry();
  // Returns the next change of that entry.
  std::optional<Change> take_change();

  // Returns whether the changes of `range` are still ahead, with all their fragments.
  [[nodiscard]] bool is_before(const ChangeBuffer::Range& range) const {
    return start_lsn_ < range.first_lsn && last_position_ < range.first_position;
  }
  // Appends what ChangeBuffer held as `range`. Precondition: is_before(range).
  void append_range(std::string& output, const ChangeBuffer::Range& range, StatementTask& task);

  [[nodiscard]] const CommittedLogReader& get_log() const { return log_; }
  [[nodiscard]] Lsn get_lsn() const { return entry_ ? entry_->entry.position.lsn : start_lsn_; }

 private:
  struct Fragments {
    Lsn first_lsn;
    std::string bytes;
  };

  CommittedLogReader log_;
  std::string slot_name_;
  Lsn start_lsn_;
  std::optional<SettledEntry> entry_;
  std::size_t annotation_index_ = 0;  // In `entry_`.
  LogPosition last_position_{};
  absl::flat_hash_map<WriteId, Fragments> fragments_by_write_id_;
  std::string assembled_bytes_;
};

}  // namespace holdfast::logical
