#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "txn/data_access.h"

namespace holdfast {

// Follows the commits to one tree from snapshot to snapshot, without a lock. It finds the changed
// keys in the undo that its older snapshot retains. For the write thread; any function may suspend,
// and throws 72000 if a snapshot has expired.
class ChangeFeed {
 public:
  using Visitor = absl::FunctionRef<void(const Entry&)>;
  // Receives a number of completed steps, the unit of work of advance_snapshot(). May suspend.
  using StepCounter = absl::FunctionRef<void(std::size_t)>;

  // Finding the key, reading its old entry, and reading its new one.
  static constexpr std::size_t kStepCountPerChange = 3;

  // `on_progress` is called for each undo record and each entry that the feed reads. The first
  // snapshot is `first_sequence`, which the caller has kept pinned, or else the latest one.
  ChangeFeed(DataAccess& access, TreeId tree_id, std::optional<CommitSequence> first_sequence,
             std::function<void()> on_progress);
  ChangeFeed(const ChangeFeed&) = delete;
  ChangeFeed& operator=(const ChangeFeed&) = delete;
  ~ChangeFeed();

  [[nodiscard]] CommitSequence get_snapshot_sequence() const {
    return snapshot_->get_reader().get_snapshot_sequence();
  }
  // Keeps the undo of bulk inserts exact until the transaction ends, for a later feed of the tree.
  // Precondition: the transaction has writes.
  void record_inserts_until_end();

  void visit_snapshot(Visitor visit) { visit_range(*snapshot_, {}, visit); }
  // Moves to the latest snapshot. Visits the old entries of all keys that may have changed, and
  // then their new entries, each once. Returns the number of visits.
  std::size_t advance_snapshot(Visitor visit_old, Visitor visit_new, StepCounter count_steps);

  // `count_steps` may call the next two.
  void reset_new_step_count();
  // Returns the steps that advance_snapshot() will take for the commits since the last call of
  // either function. A range of inserts without undo records counts as one row.
  std::size_t count_new_steps();

 private:
  using RangeEndsByBegin = absl::btree_map<std::string, std::string>;
  using ChangeVisitor =
      absl::FunctionRef<void(std::string_view first_key, std::string_view last_key)>;

  [[nodiscard]] std::unique_ptr<DataAccess> take_snapshot(
      std::optional<CommitSequence> sequence = std::nullopt) const;
  RangeEndsByBegin find_changed_ranges(CommitSequence last_sequence, StepCounter count_steps);
  void visit_changes(CommitSequence previous_sequence, CommitSequence last_sequence,
                     ChangeVisitor visit);
  void visit_changes(const WriteSet& write_set, ChangeVisitor visit);
  std::size_t visit_ranges(DataAccess& snapshot, const RangeEndsByBegin& ranges, Visitor visit,
                           StepCounter count_steps);
  std::size_t visit_range(DataAccess& snapshot, KeyRange range, Visitor visit);
  void check_interrupts_and_snapshot();

  DataAccess& access_;
  TreeId tree_id_;
  std::function<void()> on_progress_;
  std::unique_ptr<DataAccess> snapshot_;
  CommitSequence counted_sequence_;
};

}  // namespace holdfast
