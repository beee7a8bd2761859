#include "replication/log_source.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "storage/storage_error.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxPieceSize = std::size_t{4} << 20;

}  // namespace

std::optional<LogPiece> LogSource::take_piece(const LogRequest& request, Lsn published_lsn) {
  check_request(request, published_lsn);
  const Lsn start_lsn = context_.archived_lsn = request.archived_position.lsn;
  if (!request.needs_entries) return LogPiece{};
  if (task_.is_active()) return std::nullopt;
  if (piece_ && start_lsn_ == start_lsn) return std::exchange(piece_, std::nullopt);
  start_lsn_ = start_lsn;
  task_ = context_.scheduler.start_task([this, max_lsn = request.max_lsn] {
    try {
      piece_ = read_piece(start_lsn_, max_lsn);
    } catch (const CorruptionError& error) {
      context_.logger.error("cannot archive the WAL: {}", error.what());
      reader_.reset();
      piece_ = LogPiece{.lacks_entries = true};
    }
  });
  return std::nullopt;
}

LogPiece LogSource::wait_for_piece(const LogRequest& request, Lsn published_lsn) {
  check_request(request, published_lsn);
  return read_piece(request.archived_position.lsn, request.max_lsn,
                    std::min(published_lsn, log_.get_end_lsn()));
}

void LogSource::check_request(const LogRequest& request, Lsn published_lsn) const {
  const LogDescription& log = log_.get_description();
  if (log.data_id != request.data_id || log.end_position.epoch < request.forced_epoch) {
    throw std::runtime_error("the node does not have the pair's current data yet");
  }
  const Position position = request.archived_position;
  // A log that lags behind the archive has published nothing in a later epoch than the archive's.
  const bool is_comparable =
      position.lsn <= published_lsn || position.epoch < get_position(published_lsn).epoch;
  if (is_comparable && log.lacks_position(position)) {
    throw std::runtime_error(
        fmt::format("the archive ends at {}, which is not in the node's log; archive to a new URL",
                    format_position(position)));
  }
}

Position LogSource::get_position(Lsn lsn) const {
  return log_.get_description().history.get_position(lsn);
}

LogPiece LogSource::read_piece(Lsn start_lsn, std::optional<Lsn> max_lsn, Lsn published_lsn) {
  // A new reader scans its first segment from the start, so one that is little behind continues.
  WriteAheadLog& wal = log_.get_wal();
  const Lsn reader_lsn = reader_ ? reader_->get_cursor().returned_lsn : Lsn{};
  if (!reader_ || reader_lsn > start_lsn || reader_->is_overtaken() ||
      wal.get_size_after(reader_lsn) != wal.get_size_after(start_lsn)) {
    reader_.emplace(context_.scheduler, wal, CommittedLogCursor{start_lsn, start_lsn});
  }
  LogPiece piece;
  Lsn end_lsn = start_lsn;
  for (; piece.entries.size() < kMaxPieceSize; context_.scheduler.yield_if_due()) {
    const std::optional<SettledEntry> settled = reader_->read_entry();
    if (!settled) {
      if (reader_->is_overtaken()) return {.lacks_entries = true};
      const Lsn settled_lsn = reader_->get_settled_lsn();
      if (settled_lsn < published_lsn) {
        reader_->settle_entries(published_lsn);
        continue;
      }
      end_lsn = std::max(end_lsn, std::min(settled_lsn, max_lsn.value_or(settled_lsn)));
      break;
    }
    if (max_lsn && settled->entry.position.lsn > *max_lsn) {
      end_lsn = std::max(end_lsn, *max_lsn);
      break;
    }
    if (settled->entry.position.lsn <= start_lsn) continue;
    end_lsn = settled->entry.position.lsn;
    append_encoded(piece.entries, TimedEntry{settled->entry, settled->timestamp});
    for (const std::string_view name : settled->restore_point_names)
      piece.named_points.push_back({std::string(name), get_predecessor(end_lsn)});
    if (settled->timestamp) piece.last_commit = {end_lsn, *settled->timestamp};
  }
  piece.end_position = get_position(end_lsn);
  return piece;
}

}  // namespace holdfast
