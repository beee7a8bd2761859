#pragma once

#include <functional>
#include <map>
#include <string>

#include "replication/checkpoint_scheduler.h"
#include "replication/frame_buffer.h"
#include "replication/log_description.h"
#include "replication/node_context.h"
#include "storage/wal_retention.h"
#include "storage/write_ahead_log.h"

namespace holdfast {

// A node's copy of the stream: durable records in the WAL, and recent whole frames in memory.
class LocalLog {
 public:
  // Opens the WAL that continues `checkpoint`. A WAL that does not contain the checkpoint's
  // position was left by an interrupted data copy, and is replaced by an empty one. Suspends.
  // Throws CorruptionError.
  LocalLog(NodeContext& context, const CheckpointMetadata& checkpoint);

  // Returns the size of the frame's WAL entry, or nothing if it needs none. Precondition: the frame
  // follows the end of the log, directly unless it is durable-only.
  std::optional<std::size_t> append_frame(FramePointer frame);
  // Suspends.
  void truncate_after(Lsn lsn);

  void request_sync();
  // Syncs the WAL, and returns the position of its last entry as of the call. Suspends.
  Position sync_entries();
  // Returns the longest duration of a requested sync since the last call, including one in
  // progress.
  Duration take_max_sync_time();
  // `observer` is called after a sync has advanced the durable LSN.
  void set_durability_observer(std::function<void()> observer) { observer_ = std::move(observer); }

  // Keeps the frames after `lsn` in memory, however large they are.
  void pin_frames_after(std::optional<Lsn> lsn) { pinned_lsn_ = lsn; }
  // Keeps the frames after `lsn` in memory for a few seconds, unless they grow to several times
  // frame_buffer_size. Replaces the previous request for the follower `node_name`, which is empty
  // for those of the primary.
  void retain_frames_after(const std::string& node_name, Lsn lsn);
  void end_retention(const std::string& node_name) { retentions_by_node_name_.erase(node_name); }
  void expire_retentions();
  // Returns the lowest LSN after which frames are retained, or else the end of the log.
  [[nodiscard]] Lsn get_retained_lsn() const;
  // Recycles the WAL up to the checkpoint, except what a slot of get_retention() keeps. No slot
  // keeps more than `max_size` bytes.
  void trim_entries(std::uint64_t max_size);
  // See WriteAheadLog::prepend_entries().
  bool prepend_entries(Lsn lsn, const std::function<std::optional<WalEntry>()>& read_entry);
  // Stops offering the WAL up to the checkpoint to followers, because part of it is unreadable.
  void withdraw_old_entries();
  // Likewise for the entries up to the first one after `lsn`, as far as the checkpoint covers them.
  void withdraw_entry_after(Lsn lsn);
  void set_checkpoint_lsn(Lsn lsn) { description_.checkpoint_lsn = lsn; }

  [[nodiscard]] const LogDescription& get_description() const { return description_; }
  [[nodiscard]] Position get_end_position() const { return description_.end_position; }
  [[nodiscard]] Lsn get_end_lsn() const { return description_.end_position.lsn; }
  [[nodiscard]] Lsn get_durable_lsn() const { return description_.durable_lsn; }
  // Returns the last synced WAL entry, which unlike a volatile frame is in the log after a restart.
  // Publication uses it, so that the logs of both members provably reach the published LSN.
  [[nodiscard]] Lsn get_durable_entry_lsn() const { return wal_->get_durable_position().lsn; }
  // Returns the flush marker of the last frame, or 0 if it precedes that frame's epoch.
  [[nodiscard]] Lsn get_flush_marker() const { return flush_marker_; }
  [[nodiscard]] const FrameBuffer& get_frames() const { return frames_; }
  [[nodiscard]] WriteAheadLog& get_wal() const { return *wal_; }
  [[nodiscard]] WalRetention& get_retention() { return wal_retention_; }
  // Returns whether the WAL has buffered so much that the stream must slow down.
  [[nodiscard]] bool is_congested() const;

 private:
  struct Retention {
    Lsn lsn;
    TimePoint request_time;
  };

  bool scan_entries(Position checkpoint_position);
  void open_wal();
  void adopt_wal_end();
  void update_durable_lsn();
  void finish_sync_timing();

  NodeContext& context_;
  LogDescription description_;
  FrameBuffer frames_;
  std::optional<Lsn> pinned_lsn_;
  std::map<std::string, Retention> retentions_by_node_name_;
  Lsn flush_marker_{};
  Lsn requested_lsn_{};  // The end of the WAL at the last request for a sync.
  std::optional<TimePoint> sync_start_time_;
  Duration max_sync_time_{};
  std::function<void()> observer_;
  std::unique_ptr<WriteAheadLog> wal_;
  WalRetention wal_retention_;
};

}  // namespace holdfast
