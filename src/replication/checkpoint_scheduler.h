#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>

#include "engine/replicated_state.h"
#include "replication/log_description.h"
#include "replication/node_context.h"
#include "storage/page_store.h"

namespace holdfast {

// Stored with each checkpoint of the page store.
struct CheckpointMetadata {
  std::string pair_name;
  DataId data_id{};
  // Always that of a WAL entry. A later frame with only volatile records may be lost in a crash and
  // its LSN reused, which would put the checkpoint beyond the point of divergence.
  Position position;
  EpochHistory history;
  std::string_view state;  // From ReplicatedState::capture_checkpoint().
  // Set only by a restore.
  std::optional<RestorePoint> restore_point;
};

std::string encode_checkpoint_metadata(const CheckpointMetadata& metadata);
// Throws FormatVersionError or DecodeError. The result points into `bytes`.
CheckpointMetadata decode_checkpoint_metadata(std::string_view bytes);
// Takes the start of the opened metadata of `store`: all fields but the undo in `state`, which may
// be gigabytes. Returns an empty string for a new store. Suspends, and throws FormatVersionError.
std::string take_checkpoint_head(PageStore& store);

// Takes checkpoints by WAL volume and time. It writes one at once, but commits it only when its
// position is stable: durable here, and beyond the reach of any later epoch's truncation. A
// checkpoint for which the disk has no space is postponed, and the WAL grows meanwhile.
class CheckpointScheduler {
 public:
  CheckpointScheduler(NodeContext& context, PageStore& store, DataId data_id, Lsn committed_lsn);

  // Counts the size of a WAL entry that the state has applied.
  void count_entry(std::size_t size) { uncaptured_size_ += size; }
  // Precondition: `state` stands at `position`, that of a WAL entry, and can be captured.
  void start_checkpoint_if_due(ReplicatedState& state, Position position,
                               const EpochHistory& history);
  void set_stable_lsn(Lsn lsn);
  // Notes that the write sets below `end_id` stem from the checkpoint and the WAL on disk.
  void finish_replay(WriteId end_id) { replayed_end_id_ = end_id; }
  // Called whenever the state has its sessions. A write set that one of them continues never causes
  // a reload, because all nodes would end their sessions at the same ROLLBACK.
  void exclude_continued_writes(const VersionStore& versions);

  // Returns whether the state must be loaded again, without NodeContext::skipped_writes. A replay
  // builds undo without a check of the disk space. If that undo is rolled back, no checkpoint may
  // ever fit, because it needs either the undo or new copies of the rows.
  [[nodiscard]] bool needs_reload(Lsn durable_lsn) const {
    return reload_lsn_ && *reload_lsn_ <= durable_lsn;
  }
  // Returns whether the undo of a rollback has long kept every checkpoint from fitting.
  [[nodiscard]] bool is_blocked_by_rollback() const;
  [[nodiscard]] Lsn get_committed_lsn() const { return committed_lsn_; }
  // The LSN after which the replication slots of that checkpoint need the WAL. A crash or an epoch
  // may take back a later advance of theirs. It is 0 until the state is loaded.
  [[nodiscard]] std::optional<Lsn> find_slot_lsn() const { return slot_lsn_; }
  void set_slot_lsn(std::optional<Lsn> lsn) { slot_lsn_ = lsn; }
  [[nodiscard]] bool is_checkpoint_running() const { return task_.is_active(); }

 private:
  [[nodiscard]] bool is_checkpoint_due() const;
  void postpone_checkpoint();
  void find_skippable_writes(const VersionStore& versions, Position position);
  bool run_checkpoint(const CheckpointMetadata& metadata, MetadataSerializer serialize_state);

  NodeContext& context_;
  PageStore& store_;
  DataId data_id_;
  Lsn committed_lsn_;
  Lsn captured_lsn_;
  std::optional<Lsn> slot_lsn_ = Lsn{};
  std::optional<Lsn> captured_slot_lsn_;
  Lsn stable_lsn_{};
  std::uint64_t uncaptured_size_ = 0;
  TimePoint capture_time_;
  bool is_postponed_ = false;
  std::optional<TimePoint> blocked_time_;  // Since when is_blocked_by_rollback() is pending.
  WriteId replayed_end_id_{};
  std::optional<std::set<WriteId>> continued_ids_;  // Once the state has had its sessions.
  std::optional<Lsn> reload_lsn_;
  TimePoint next_warning_time_ = TimePoint::min();
  Signal became_stable_;
  Task task_;
};

}  // namespace holdfast
