#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "replication/backup_format.h"
#include "replication/backup_request.h"
#include "replication/local_data.h"

namespace holdfast {

// Produces one backup of a running node, a few pieces ahead of its reader: the last checkpoint, and
// the WAL up to the commit that is the last published one when the checkpoint has been read, or up
// to BackupRequest::end_time.
class BackupSource {
 public:
  // The backup keeps up to `max_wal_size` bytes of WAL. Precondition: the state is loaded.
  BackupSource(NodeContext& context, LocalData& data, const BackupRequest& request,
               std::uint64_t max_wal_size);

  // Returns the bytes that are ready. Throws std::runtime_error if the backup has failed.
  BackupPiece take_piece(const BackupRequest& request);

  // Fails the backup if the disk needs the blocks of its checkpoint.
  void handle_tick();

  // Returns false once the last piece has been taken, or the reader has stopped asking.
  [[nodiscard]] bool is_active() const;

 private:
  void write_checkpoint();
  BackupTrailer choose_end(const BackupRequest& first_request);
  // Returns the LSN of the last commit up to `time`, or else `start_lsn`, once a later one exists.
  Lsn find_last_commit(Lsn start_lsn, WallTime time);
  void write_wal(const BackupTrailer& trailer);
  void write_record(const BackupRecord& record);

  NodeContext& context_;
  LocalData& data_;
  WalRetentionSlot wal_slot_;
  BackupWriter writer_;
  std::string ready_bytes_;
  std::uint64_t taken_size_ = 0;
  std::uint64_t checkpoint_size_ = 0;
  Lsn published_lsn_{};
  bool is_reading_checkpoint_ = true;
  bool awaits_end_time_ = false;
  std::optional<WallTime> end_time_;
  bool is_complete_ = false;
  std::optional<std::string> failure_;
  TimePoint request_time_;
  Signal piece_taken_;
  Task task_;
};

}  // namespace holdfast
