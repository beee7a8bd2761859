#include "replication/checkpoint_scheduler.h"

#include <fmt/core.h>

#include "common/versions.h"
#include "storage/disk_space.h"
#include "storage/storage_error.h"
#include "txn/version_store.h"

namespace holdfast {
namespace {

constexpr Duration kLowSpaceInterval = std::chrono::seconds(1);
constexpr Duration kMinBlockedDuration = std::chrono::seconds(10);
constexpr Duration kMinWarningInterval = std::chrono::seconds(10);

}  // namespace

std::string encode_checkpoint_metadata(const CheckpointMetadata& metadata) {
  std::string bytes = encode_value(kFormatVersions.written);
  // The state follows the other fields without a length.
  CheckpointMetadata header = metadata;
  header.state = {};
  append_encoded(bytes, header);
  return bytes.append(metadata.state);
}

CheckpointMetadata decode_checkpoint_metadata(std::string_view bytes) {
  Decoder decoder(bytes);
  if (const auto version = decoder.read_value<std::uint32_t>();
      !kFormatVersions.can_read(version)) {
    throw FormatVersionError(fmt::format("checkpoint metadata has format version {}, expected {}",
                                         version, kFormatVersions.written));
  }
  auto metadata = decoder.read_value<CheckpointMetadata>();
  metadata.state = decoder.get_remaining_bytes();
  return metadata;
}

std::string take_checkpoint_head(PageStore& store) {
  constexpr std::size_t kMinHeadSize = std::size_t{64} << 10;
  std::string head;
  for (std::string bytes;
       !(bytes = store.take_opened_metadata(kMinHeadSize + head.size())).empty();) {
    head.append(bytes);
    try {
      const std::string_view state = decode_checkpoint_metadata(head).state;
      static_cast<void>(VersionStore::read_published_lsn(state));
      if (!state.empty()) break;
    } catch (const DecodeError&) {
      continue;  // The head is longer, or invalid, which its user reports.
    }
  }
  return head;
}

CheckpointScheduler::CheckpointScheduler(NodeContext& context, PageStore& store, DataId data_id,
                                         Lsn committed_lsn)
    : context_(context),
      store_(store),
      data_id_(data_id),
      committed_lsn_(committed_lsn),
      captured_lsn_(committed_lsn),
      // The opened checkpoint's age is unknown, and frequent restarts must not postpone the next.
      capture_time_(context.loop.get_time() - context.options.checkpoint_interval),
      became_stable_(context.scheduler) {}

bool CheckpointScheduler::is_checkpoint_due() const {
  if (is_postponed_ || store_.is_repair_pending()) return true;
  const Duration age = context_.loop.get_time() - capture_time_;
  if (uncaptured_size_ >= context_.options.checkpoint_wal_size ||
      (uncaptured_size_ > 0 && age >= context_.options.checkpoint_interval)) {
    return true;
  }
  // Only a checkpoint frees old page versions and WAL.
  const DiskSpace& space = store_.get_disk_space();
  const SpaceLevel min_level = age < kLowSpaceInterval ? SpaceLevel::kFull : SpaceLevel::kLow;
  return space.get_level() >= min_level &&
         (space.has_reclaimable_pages() || uncaptured_size_ >= context_.options.wal_segment_size);
}

void CheckpointScheduler::start_checkpoint_if_due(ReplicatedState& state, Position position,
                                                  const EpochHistory& history) {
  if (task_.is_active() || !is_checkpoint_due()) return;
  if (!store_.get_disk_space().has_checkpoint_space()) {
    postpone_checkpoint();
    find_skippable_writes(state.get_versions(), position);
    if (!state.get_versions().has_pending_rollbacks()) {
      blocked_time_.reset();
    } else if (!blocked_time_) {
      blocked_time_ = context_.loop.get_time();
    }
    return;
  }
  is_postponed_ = false;
  blocked_time_.reset();
  reload_lsn_.reset();
  const std::uint64_t captured_size = std::exchange(uncaptured_size_, 0);
  capture_time_ = context_.loop.get_time();
  captured_lsn_ = position.lsn;
  captured_slot_lsn_ = state.get_versions().get_slot_table().find_retained_lsn();
  CheckpointMetadata metadata{context_.options.pair_name, data_id_, position, history, {}};
  metadata.history.truncate_after(position.lsn);
  MetadataSerializer serialize_state = state.capture_checkpoint();
  store_.begin_checkpoint();
  task_ = context_.scheduler.start_task([this, metadata = std::move(metadata),
                                         serialize = std::move(serialize_state),
                                         captured_size]() mutable {
    if (run_checkpoint(metadata, std::exchange(serialize, nullptr))) return;
    uncaptured_size_ += captured_size;
    postpone_checkpoint();
  });
}

bool CheckpointScheduler::is_blocked_by_rollback() const {
  return blocked_time_ && context_.loop.get_time() - *blocked_time_ >= kMinBlockedDuration;
}

void CheckpointScheduler::postpone_checkpoint() {
  const TimePoint now = context_.loop.get_time();
  is_postponed_ = true;
  if (now < next_warning_time_) return;
  next_warning_time_ = now + kMinWarningInterval;
  context_.logger.warn("postponing the checkpoint, because the disk has no space for it");
}

void CheckpointScheduler::exclude_continued_writes(const VersionStore& versions) {
  if (continued_ids_) return;
  std::set<WriteId>& ids = continued_ids_.emplace();
  versions.get_table().visit_write_sets(replayed_end_id_, [&](const auto& write_set) {
    if (write_set->state != WriteState::kRolledBack) ids.insert(write_set->id);
  });
}

void CheckpointScheduler::find_skippable_writes(const VersionStore& versions, Position position) {
  if (reload_lsn_ || !versions.has_pending_rollbacks()) return;
  SkippedWrites& skipped = context_.skipped_writes;
  const std::size_t previous_count = skipped.write_ids.size();
  versions.get_table().visit_write_sets(replayed_end_id_, [&](const auto& write_set) {
    const bool is_continued = continued_ids_ && continued_ids_->contains(write_set->id);
    if (write_set->state == WriteState::kRolledBack && !is_continued)
      skipped.write_ids.insert(write_set->id);
  });
  if (skipped.write_ids.size() == previous_count) return;
  skipped.data_id = data_id_;
  skipped.position = position;
  reload_lsn_ = position.lsn;
}

void CheckpointScheduler::set_stable_lsn(Lsn lsn) {
  stable_lsn_ = lsn;
  if (stable_lsn_ >= captured_lsn_) became_stable_.notify_all();
}

// Returns false if the checkpoint was abandoned for lack of space.
bool CheckpointScheduler::run_checkpoint(const CheckpointMetadata& metadata,
                                         MetadataSerializer serialize_state) {
  const auto should_pace = [this] {
    return !is_checkpoint_due() && store_.get_disk_space().get_level() < SpaceLevel::kLow;
  };
  if (!store_.write_checkpoint(encode_checkpoint_metadata(metadata),
                               std::exchange(serialize_state, nullptr), should_pace)) {
    return false;
  }
  became_stable_.wait_until([&] { return stable_lsn_ >= captured_lsn_; });
  store_.commit_checkpoint();
  committed_lsn_ = captured_lsn_;
  slot_lsn_ = captured_slot_lsn_;
  context_.record_mark(CoverageMark::kCheckpointFinished);
  context_.logger.debug("checkpoint at {} took {} us", format_position(metadata.position),
                        (context_.loop.get_time() - capture_time_).count());
  return true;
}

}  // namespace holdfast
