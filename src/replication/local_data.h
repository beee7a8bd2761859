#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "engine/replicated_state.h"
#include "replication/cache_warmer.h"
#include "replication/checkpoint_scheduler.h"
#include "replication/data_verifier.h"
#include "replication/local_log.h"
#include "replication/space_monitor.h"
#include "storage/checkpoint_copy.h"

namespace holdfast {

class SlotLogBackfill;

// The content of a data directory and the state machine over it: page store, log, checkpoints and
// apply queue. Opening and replaying are separate steps, so that a diverged log is truncated before
// any of it is applied. The state never moves backward: to discard it, open the directory again.
class LocalData {
 public:
  // These three suspend, and throw CorruptionError, FormatVersionError or DiskError.

  // Returns null if the directory has never held a checkpoint.
  static std::unique_ptr<LocalData> open_directory(NodeContext& context);
  // Creates the data of a new pair in an empty directory.
  static void initialize_directory(NodeContext& context, DataId data_id);
  // Replaces the directory's content with a complete copy. No LocalData may be open.
  static void install_copy(NodeContext& context, CheckpointImporter& importer);

  LocalData(NodeContext& context, std::unique_ptr<PageStore> store, std::string metadata);
  ~LocalData();

  // Builds the state from the checkpoint and the WAL, unless it exists. Suspends.
  void load_state(const ReplicatedStateFactory& create_state);

  // Precondition of the following: the state is loaded.

  // Appends a frame that the state, as primary, has just produced.
  void append_sealed_frame(FramePointer frame);
  // Appends a frame from another node and queues it for the apply task. Throws DecodeError if it is
  // invalid or does not continue the log.
  FrameHeader receive_frame(std::string_view bytes);
  // `observer` is called after each frame that the apply task finishes.
  void set_apply_observer(std::function<void()> observer) { observer_ = std::move(observer); }
  // Suspends until the apply queue is empty.
  void wait_until_applied();
  // Notes that no later epoch can truncate this log up to `lsn`.
  void advance_stable_lsn(Lsn lsn);
  // Notes what the source of a replica has published, before the frame that shows it arrives.
  void advance_published_lsn(Lsn lsn);

  void handle_tick();

  // Returns null until the state is loaded.
  [[nodiscard]] ReplicatedState* get_state() const { return state_.get(); }
  [[nodiscard]] PageStore& get_store() const { return *store_; }
  [[nodiscard]] LocalLog& get_log() const { return *log_; }
  [[nodiscard]] DataVerifier& get_verifier() const { return *verifier_; }
  [[nodiscard]] CacheWarmer& get_cache_warmer() const { return *cache_warmer_; }
  [[nodiscard]] SpaceLevel get_space_level() const { return store_->get_disk_space().get_level(); }
  [[nodiscard]] bool is_blocked_by_rollback() const {
    return checkpoints_->is_blocked_by_rollback();
  }
  // See CheckpointScheduler::needs_reload().
  [[nodiscard]] bool needs_reload() const {
    return checkpoints_->needs_reload(log_->get_durable_entry_lsn());
  }
  [[nodiscard]] std::optional<Lsn> find_slot_lsn() const { return checkpoints_->find_slot_lsn(); }
  // Returns whether the checkpoint has replication slots and the WAL is empty, as after a copy.
  [[nodiscard]] bool may_lack_slot_log() const;
  [[nodiscard]] Lsn get_applied_lsn() const { return applied_position_.lsn; }
  [[nodiscard]] Epoch get_applied_epoch() const { return applied_position_.epoch; }
  [[nodiscard]] Lsn get_stable_lsn() const { return stable_lsn_; }
  // Returns the LSN up to which the commit records that are not void are known to be published.
  [[nodiscard]] Lsn get_published_lsn() const;
  [[nodiscard]] std::uint64_t get_stream_byte_count() const { return stream_byte_count_; }
  // Returns whether the state has the volatile records, and no queued frame will discard them.
  [[nodiscard]] bool has_volatile_state() const;
  // Returns whether the stream must slow down for the apply queue, the WAL or the disk space.
  [[nodiscard]] bool is_congested() const;
  [[nodiscard]] Duration get_disk_wait_time() const {
    return context_.disk.get_wait_time(context_.clock);
  }
  // Returns for how long the disk has not answered, if that holds up the stream, or if reads have
  // waited for longer than load explains.
  [[nodiscard]] Duration get_disk_stall_time() const;

 private:
  struct QueuedFrame {
    FramePointer frame;
    std::optional<std::size_t> entry_size;
    TimePoint receive_time;
    bool is_preloaded = false;
  };

  std::optional<std::size_t> append_to_log(FramePointer frame);
  [[nodiscard]] Duration get_apply_delay() const;
  void apply_queued_frames();
  void preload_queued_frames();
  void finish_frame(Position position, std::optional<std::size_t> entry_size);

  NodeContext& context_;
  std::string opened_metadata_;    // Empty once the state is loaded.
  bool has_opened_slots_ = false;  // In that metadata.
  Position applied_position_;
  Lsn stable_lsn_{};
  Lsn source_published_lsn_{};
  Lsn last_durable_only_lsn_{};
  std::uint64_t stream_byte_count_ = 0;
  std::deque<QueuedFrame> apply_queue_;
  std::size_t apply_queue_size_ = 0;
  Signal apply_queue_changed_;
  std::function<void()> observer_;
  std::unique_ptr<PageStore> store_;
  std::unique_ptr<LocalLog> log_;
  std::optional<WalRetentionSlot> slot_retention_;  // For all replication slots.
  std::unique_ptr<ReplicatedState> state_;
  std::unique_ptr<CheckpointScheduler> checkpoints_;
  std::unique_ptr<DataVerifier> verifier_;
  std::unique_ptr<SpaceMonitor> space_monitor_;
  std::unique_ptr<CacheWarmer> cache_warmer_;
  std::unique_ptr<SlotLogBackfill> slot_log_backfill_;
  Task apply_task_;
};

}  // namespace holdfast
