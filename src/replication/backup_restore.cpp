#include "replication/backup_restore.h"

#include <fmt/core.h>

#include "common/encoding.h"
#include "replication/checkpoint_scheduler.h"
#include "storage/checkpoint_copy.h"
#include "stream/record_writer.h"
#include "txn/data_records.h"
#include "txn/distribution_counters.h"

namespace holdfast {
namespace {

// The store is opened only to replace its metadata.
constexpr std::size_t kBufferPoolSize = std::size_t{16} << 20;
constexpr std::size_t kMaxUnwrittenWalSize = std::size_t{16} << 20;

// The pairs of a distributed database compare their times when they join it again.
void append_restore_time(WriteAheadLog& wal, WallTime time) {
  const std::string body =
      encode_value(DataRecord(CounterRecord{kRestoreTimeCounter, time.time_since_epoch().count()}));
  const Position end = wal.get_end_position();
  wal.append_entry({{.epoch = end.epoch, .lsn = get_successor(end.lsn)},
                    encode_value(Record{RecordClass::kData, body})});
}

}  // namespace

BackupSummary verify_backup(BackupReader& reader, const std::function<void()>& on_progress) {
  const auto header = std::get<BackupHeader>(reader.read_record());
  for (;; on_progress()) {
    const BackupRecord record = reader.read_record();
    if (const auto* trailer = std::get_if<BackupTrailer>(&record)) return {header, *trailer};
  }
}

BackupSummary restore_backup(BackupReader& reader, Scheduler& scheduler, Disk& disk, DataId data_id,
                             const std::function<void()>& on_progress) try {
  const auto header = std::get<BackupHeader>(reader.read_record());
  BackupRecord record = reader.read_record();
  const auto advance_record = [&] {
    on_progress();
    record = reader.read_record();
  };

  CheckpointImporter importer(disk);
  for (; std::holds_alternative<BackupChunk>(record); advance_record()) {
    importer.write_chunk(std::get<BackupChunk>(record).bytes);
  }
  importer.install_file();
  PageStore store(scheduler, disk, {.buffer_pool_size = kBufferPoolSize});
  const std::string encoded_metadata = store.take_opened_metadata();
  CheckpointMetadata metadata = decode_checkpoint_metadata(encoded_metadata);

  WriteAheadLog::reset_log(disk, metadata.position);
  WriteAheadLog wal(scheduler, disk, {});
  for (; std::holds_alternative<WalEntry>(record); advance_record()) {
    const WalEntry& entry = std::get<WalEntry>(record);
    if (entry.position.lsn > wal.get_end_position().lsn) wal.append_entry(entry);
    if (wal.get_unwritten_size() > kMaxUnwrittenWalSize) wal.sync_entries();
  }
  const auto trailer = std::get<BackupTrailer>(record);
  append_restore_time(wal, trailer.time);
  wal.sync_entries();

  metadata.data_id = data_id;
  metadata.restore_point = RestorePoint{wal.get_end_position(), trailer.published_lsn};
  store.begin_checkpoint();
  const std::string_view state = std::exchange(metadata.state, {});
  store.write_checkpoint(encode_checkpoint_metadata(metadata),
                         [&](const auto& prepend_bytes) { prepend_bytes(state); });
  store.commit_checkpoint();
  return {header, trailer};
} catch (const DecodeError& error) {
  throw InvalidBackupError(fmt::format("its checkpoint is invalid: {}", error.what()));
}

}  // namespace holdfast
