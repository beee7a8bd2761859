#include "replication/backup_source.h"

#include <fmt/core.h>

#include <limits>

#include "storage/storage_error.h"
#include "txn/committed_log_reader.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxPieceSize = std::size_t{4} << 20;
// Until then an abandoned backup keeps the blocks of its checkpoint and the WAL.
constexpr Duration kReaderTimeout = std::chrono::seconds(60);

struct WalRecycledError : std::exception {};

}  // namespace

BackupSource::BackupSource(NodeContext& context, LocalData& data, const BackupRequest& request,
                           std::uint64_t max_wal_size)
    : context_(context),
      data_(data),
      wal_slot_(data.get_log().get_retention(), data.get_log().get_description().checkpoint_lsn,
                max_wal_size),
      request_time_(context.loop.get_time()),
      piece_taken_(context.scheduler),
      task_(context.scheduler.start_task([this, request] {
        try {
          write_record(BackupHeader{context_.options.pair_name, context_.options.node_name});
          write_checkpoint();
          is_reading_checkpoint_ = false;
          write_wal(choose_end(request));
        } catch (const WalRecycledError&) {
          failure_ = "it has recycled WAL that the backup needs; raise wal_retention_size";
        } catch (const CorruptionError& error) {
          context_.logger.error("cannot send a backup: {}", error.what());
          failure_ = fmt::format("its data is corrupt: {}", error.what());
          data_.get_verifier().record_failure(std::current_exception());
        }
      })) {}

BackupPiece BackupSource::take_piece(const BackupRequest& request) {
  if (failure_) throw std::runtime_error(*failure_);
  if (request.offset != taken_size_) {
    throw std::runtime_error(
        fmt::format("offset {} was requested, expected {}", request.offset, taken_size_));
  }
  request_time_ = context_.loop.get_time();
  BackupPiece piece{.bytes = ready_bytes_.substr(0, kMaxPieceSize)};
  ready_bytes_.erase(0, piece.bytes.size());
  taken_size_ += piece.bytes.size();
  piece.is_last = is_complete_ && ready_bytes_.empty();
  if (request.end_time) end_time_ = request.end_time;
  piece.awaits_end_time = awaits_end_time_ && !end_time_;
  piece.published_lsn = published_lsn_;
  piece.estimated_total_size =
      piece.is_last ? taken_size_
                    : std::max(taken_size_, checkpoint_size_) +
                          data_.get_log().get_wal().get_size_after(wal_slot_.get_lsn());
  piece_taken_.notify_all();
  return piece;
}

void BackupSource::handle_tick() {
  if (failure_ || !is_reading_checkpoint_ ||
      !data_.get_store().get_disk_space().needs_replaced_blocks()) {
    return;
  }
  failure_ =
      "its disk has no space to keep the old versions of the pages that change during the backup; "
      "write the backup faster, or enlarge the file system";
  context_.logger.warn("abandoning a backup, because {}", *failure_);
  task_ = {};
  wal_slot_.advance_to(Lsn{std::numeric_limits<std::uint64_t>::max()});
}

bool BackupSource::is_active() const {
  return !(is_complete_ && ready_bytes_.empty()) &&
         context_.clock.get_time_since(request_time_) < kReaderTimeout;
}

void BackupSource::write_checkpoint() {
  CheckpointExporter exporter(data_.get_store());
  for (std::string chunk = exporter.read_chunk(); !chunk.empty(); chunk = exporter.read_chunk()) {
    checkpoint_size_ = exporter.get_total_size();
    write_record(BackupChunk{chunk});
  }
}

BackupTrailer BackupSource::choose_end(const BackupRequest& first_request) {
  const ReplicatedState& state = *data_.get_state();
  while (state.get_published_lsn() < first_request.min_published_lsn) {
    context_.scheduler.sleep_for(get_tick_interval(context_.options));
  }
  const Lsn published_lsn = state.get_published_lsn();
  if (!first_request.has_end_time) return {published_lsn, context_.loop.get_wall_time()};
  awaits_end_time_ = true;
  piece_taken_.wait_until([this] { return end_time_.has_value(); });
  return {find_last_commit(published_lsn, *end_time_), *end_time_};
}

Lsn BackupSource::find_last_commit(Lsn start_lsn, WallTime time) {
  CommittedLogReader reader(context_.scheduler, data_.get_log().get_wal(), {start_lsn, start_lsn});
  for (Lsn lsn = start_lsn;; context_.scheduler.yield_if_due()) {
    const std::optional<SettledEntry> settled = reader.read_entry();
    if (!settled) {
      if (reader.is_overtaken()) throw WalRecycledError();
      context_.scheduler.sleep_for(get_tick_interval(context_.options));
    } else if (settled->timestamp > time) {
      return lsn;
    } else if (settled->timestamp) {
      lsn = settled->entry.position.lsn;
    }
  }
}

// The first entries may precede the checkpoint, whose position is not known here.
void BackupSource::write_wal(const BackupTrailer& trailer) {
  CommittedLogReader reader(context_.scheduler, data_.get_log().get_wal(),
                            {wal_slot_.get_lsn(), wal_slot_.get_lsn()});
  while (true) {
    const std::optional<SettledEntry> settled = reader.read_entry();
    if (settled && settled->entry.position.lsn <= trailer.published_lsn) {
      write_record(settled->entry);
      wal_slot_.advance_to(settled->entry.position.lsn);
    } else if (!settled && reader.is_overtaken()) {
      throw WalRecycledError();
    } else if (reader.get_settled_lsn() >= trailer.published_lsn) {
      break;
    } else {
      // A primary has yet to seal the frame with the PublishRecord.
      context_.scheduler.sleep_for(get_tick_interval(context_.options));
    }
  }
  writer_.append_record(ready_bytes_, trailer);
  published_lsn_ = trailer.published_lsn;
  is_complete_ = true;
}

void BackupSource::write_record(const BackupRecord& record) {
  writer_.append_record(ready_bytes_, record);
  context_.scheduler.yield_if_due();
  piece_taken_.wait_until([&] { return ready_bytes_.size() < kMaxPieceSize; });
}

}  // namespace holdfast
