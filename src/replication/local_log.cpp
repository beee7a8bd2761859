#include "replication/local_log.h"

#include <fmt/core.h>

#include <algorithm>

#include "storage/storage_error.h"
#include "stream/record_writer.h"
#include "txn/version_store.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxUnwrittenSize = std::size_t{16} << 20;
// Times frame_buffer_size.
constexpr std::uint64_t kRetentionSizeFactor = 8;
// Times failure_timeout. It covers a takeover and the follower's next connection.
constexpr int kRetentionTimeFactor = 12;

// Advances published_lsn and last_commit_lsn of `description` by the records of `entry`.
void scan_commits(const WalEntry& entry, LogDescription& description) {
  Lsn& published_lsn = description.published_lsn;
  for (Decoder decoder(entry.payload); !decoder.is_at_end();) {
    const auto record = decode_value<DataRecord>(decoder.read_value<Record>().body);
    if (const auto* publication = std::get_if<PublishRecord>(&record)) {
      published_lsn = std::max(published_lsn, publication->lsn);
    } else if (const auto* epoch_start = std::get_if<EpochStartRecord>(&record)) {
      published_lsn = std::max(published_lsn, epoch_start->published_lsn);
    } else if (std::holds_alternative<CommitRecord>(record)) {
      description.last_commit_lsn = entry.position.lsn;
    }
  }
}

// Returns the LSN of the last commit record that the checkpoint covers without its publication.
Lsn find_covered_commit(NodeContext& context, WriteAheadLog& wal, const LogDescription& log) {
  LogDescription covered;
  try {
    WalReader reader(wal, std::max(log.published_lsn, wal.get_base_position().lsn));
    while (const std::optional<WalEntry> entry = reader.read_entry()) {
      if (entry->position.lsn > log.checkpoint_lsn) break;
      scan_commits(*entry, covered);
      context.scheduler.yield_if_due();
    }
  } catch (const CorruptionError& error) {
    // The replay does not need these entries, so they are no reason to replace the node's data.
    wal.clear_damage();
    context.logger.warn("cannot read the WAL before the checkpoint: {}", error.what());
  }
  return covered.last_commit_lsn;
}

}  // namespace

LocalLog::LocalLog(NodeContext& context, const CheckpointMetadata& checkpoint)
    : context_(context),
      description_{.condition = DataCondition::kIntact,
                   .data_id = checkpoint.data_id,
                   .history = checkpoint.history,
                   .checkpoint_lsn = checkpoint.position.lsn,
                   .published_lsn = VersionStore::read_published_lsn(checkpoint.state),
                   .restore_point = checkpoint.restore_point},
      frames_(context.options.frame_buffer_size) {
  open_wal();
  if (!scan_entries(checkpoint.position)) {
    context_.record_mark(CoverageMark::kWalReplacedAfterInterruptedInstall);
    context_.logger.warn("the WAL ends at {} and lacks the checkpoint position {}; replacing it",
                         format_position(wal_->get_end_position()),
                         format_position(checkpoint.position));
    wal_.reset();
    WriteAheadLog::reset_log(context_.disk, checkpoint.position);
    open_wal();
  }
  description_.base_lsn = wal_->get_base_position().lsn;
  adopt_wal_end();
}

void LocalLog::open_wal() {
  wal_ = std::make_unique<WriteAheadLog>(
      context_.scheduler, context_.disk,
      WalOptions{.segment_size = context_.options.wal_segment_size});
  wal_->set_durability_observer([this] {
    finish_sync_timing();
    update_durable_lsn();
    if (observer_) observer_();
  });
}

// Extends the history to the end of the WAL. Returns false if the WAL lacks the checkpoint.
bool LocalLog::scan_entries(Position checkpoint_position) {
  const Position base_position = wal_->get_base_position();
  if (base_position.lsn > checkpoint_position.lsn) {
    throw CorruptionError(fmt::format("the WAL starts after {}, but the checkpoint is at {}",
                                      format_position(base_position),
                                      format_position(checkpoint_position)));
  }
  const bool is_at_base = base_position.lsn == checkpoint_position.lsn;
  WalReader reader(*wal_,
                   is_at_base ? base_position.lsn : get_predecessor(checkpoint_position.lsn));
  const std::optional<WalEntry> first =
      is_at_base ? WalEntry{base_position, {}} : reader.read_entry();
  if (!first || first->position != checkpoint_position) return false;
  description_.last_commit_lsn = find_covered_commit(context_, *wal_, description_);
  while (const std::optional<WalEntry> entry = reader.read_entry()) {
    description_.history.record_frame(entry->position);
    scan_commits(*entry, description_);
    context_.scheduler.yield_if_due();
  }
  return true;
}

void LocalLog::adopt_wal_end() {
  description_.end_position = wal_->get_end_position();
  description_.durable_lsn = wal_->get_durable_position().lsn;
  description_.history.truncate_after(get_end_lsn());
  frames_.reset_frames(get_end_lsn());
}

std::optional<std::size_t> LocalLog::append_frame(FramePointer frame) {
  const FrameHeader header = frame->get_frame().header;
  std::string_view payload = frame->get_frame().records;
  std::string durable_records;
  if (!header.is_durable_only) payload = durable_records = extract_durable_records(payload);

  std::optional<std::size_t> entry_size;
  if (!payload.empty() || header.requires_sync) {
    wal_->append_entry({header.position, payload});
    entry_size = payload.size();
  }
  if (header.is_durable_only) {
    frames_.reset_frames(header.position.lsn);
  } else {
    // This precedes the new frame, so that a frame of any size can be sent.
    const Lsn retained_lsn = get_retained_lsn();
    frames_.append_frame(std::move(frame));
    frames_.trim_frames(pinned_lsn_.value_or(header.position.lsn), retained_lsn);
  }
  description_.history.record_frame(header.position);
  description_.history.forget_old_epochs(description_.checkpoint_lsn);
  description_.end_position = header.position;
  // The epoch start has settled all earlier commit records. A takeover that recorded an earlier
  // marker as published would revive voided ones in a log that lacks the epoch start.
  const bool is_settled = header.flushed_lsn < description_.history.epoch_starts.back().lsn;
  flush_marker_ = is_settled ? Lsn{} : header.flushed_lsn;
  update_durable_lsn();
  return entry_size;
}

void LocalLog::retain_frames_after(const std::string& node_name, Lsn lsn) {
  retentions_by_node_name_[node_name] = {lsn, context_.loop.get_time()};
}

void LocalLog::expire_retentions() {
  std::erase_if(retentions_by_node_name_, [&](const auto& entry) {
    return context_.clock.get_time_since(entry.second.request_time) >
           kRetentionTimeFactor * context_.options.failure_timeout;
  });
}

Lsn LocalLog::get_retained_lsn() const {
  Lsn lsn = get_end_lsn();
  for (const auto& [node_name, retention] : retentions_by_node_name_) {
    if (retention.lsn < lsn && retention.lsn >= frames_.get_base_lsn() &&
        frames_.get_size_after(retention.lsn) <=
            kRetentionSizeFactor * context_.options.frame_buffer_size) {
      lsn = retention.lsn;
    }
  }
  return lsn;
}

void LocalLog::truncate_after(Lsn lsn) {
  requested_lsn_ = {};
  if (description_.last_commit_lsn > lsn) description_.last_commit_lsn = {};
  wal_->truncate_after(lsn);
  adopt_wal_end();
}

void LocalLog::request_sync() {
  if (wal_->get_durable_position() == wal_->get_end_position()) return;
  requested_lsn_ = wal_->get_end_position().lsn;
  if (!sync_start_time_) sync_start_time_ = context_.loop.get_time();
  wal_->request_sync();
}

Position LocalLog::sync_entries() {
  const Position position = wal_->get_end_position();
  if (wal_->get_durable_position() != position) wal_->sync_entries();
  update_durable_lsn();
  return position;
}

Duration LocalLog::take_max_sync_time() {
  const Duration pending_time =
      sync_start_time_ ? context_.clock.get_time_since(*sync_start_time_) : Duration{};
  return std::max(std::exchange(max_sync_time_, {}), pending_time);
}

void LocalLog::finish_sync_timing() {
  max_sync_time_ = take_max_sync_time();
  sync_start_time_.reset();
  if (get_durable_entry_lsn() < requested_lsn_) sync_start_time_ = context_.loop.get_time();
}

void LocalLog::update_durable_lsn() {
  const Position durable_position = wal_->get_durable_position();
  const bool is_synced = durable_position == wal_->get_end_position();
  description_.durable_lsn =
      std::max(description_.durable_lsn, is_synced ? get_end_lsn() : durable_position.lsn);
}

void LocalLog::trim_entries(std::uint64_t max_size) {
  wal_->trim_through(wal_retention_.find_trim_lsn(*wal_, description_.checkpoint_lsn, max_size));
  description_.base_lsn = std::max(description_.base_lsn, wal_->get_base_position().lsn);
}

bool LocalLog::prepend_entries(Lsn lsn,
                               const std::function<std::optional<WalEntry>()>& read_entry) {
  if (!wal_->prepend_entries(lsn, read_entry)) return false;
  if (!wal_->get_damage()) description_.base_lsn = lsn;
  return true;
}

void LocalLog::withdraw_old_entries() { description_.base_lsn = description_.checkpoint_lsn; }

void LocalLog::withdraw_entry_after(Lsn lsn) {
  description_.base_lsn =
      std::max(description_.base_lsn, std::min(get_successor(lsn), description_.checkpoint_lsn));
}

bool LocalLog::is_congested() const { return wal_->get_unwritten_size() > kMaxUnwrittenSize; }

}  // namespace holdfast
