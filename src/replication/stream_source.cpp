#include "replication/stream_source.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>

#include "txn/version_store.h"

namespace holdfast {
namespace {

// Nothing waits for a spare, so its frames share messages, system calls and wake-ups.
constexpr Duration kSpareBatchInterval = std::chrono::milliseconds(5);
// A node that is copying or catching up gets more WAL than an absent one; otherwise a copy that
// takes longer than the retention lasts would restart forever. The time covers its restart.
constexpr std::uint64_t kTransferRetentionFactor = 8;
constexpr Duration kTransferRetentionTime = std::chrono::seconds(10);

}  // namespace

StreamSource::StreamSource(NodeContext& context, LocalData& data)
    : context_(context),
      data_(data),
      spare_timer_(context.loop, [this] { send_to_all_followers(); }) {}

bool StreamSource::accept_follower(const StreamRequest& request,
                                   std::unique_ptr<PeerChannel>& channel) {
  const LocalLog& log = data_.get_log();
  const Lsn base_lsn = std::min(log.get_description().base_lsn, log.get_frames().get_base_lsn());
  if (request.end_position.lsn < base_lsn ||
      !log.get_description().contains_position(request.end_position)) {
    return false;
  }
  feeds_[request.follower.node_name] =
      std::make_unique<FollowerFeed>(context_, data_, mirror_, request, std::move(channel),
                                     [this](FollowerFeed& feed) { handle_acknowledgement(feed); });
  return true;
}

void StreamSource::accept_copy(const CopyRequest& request, std::unique_ptr<PeerChannel> channel) {
  context_.logger.info("sending the {} to node {}",
                       request.slot_log_end ? "WAL of the replication slots" : "data file",
                       request.node_name);
  // A primary has several readers of the WAL.
  const std::string key = request.slot_log_end
                              ? fmt::format("{}/{}", request.node_name, ++log_transfer_count_)
                              : request.node_name;
  copies_[key] = std::make_unique<CopySender>(context_, data_, request, std::move(channel));
}

BackupPiece StreamSource::take_backup_piece(const BackupRequest& request) {
  if (!backups_.contains(request.backup_id)) {
    if (request.offset != 0) {
      throw std::runtime_error("it has reopened its data, or the backup has timed out");
    }
    if (data_.get_state() == nullptr) throw std::runtime_error("it has not replayed its WAL yet");
    context_.logger.info("sending a backup");
    backups_.try_emplace(request.backup_id, context_, data_, request,
                         context_.options.wal_retention_size * kTransferRetentionFactor);
  }
  return backups_.at(request.backup_id).take_piece(request);
}

std::optional<LogPiece> StreamSource::take_log_piece(const LogRequest& request) {
  if (data_.get_state() == nullptr) throw std::runtime_error("it has not replayed its WAL yet");
  if (!log_source_) log_source_.emplace(context_, data_.get_log());
  return log_source_->take_piece(request, data_.get_state()->get_published_lsn());
}

void StreamSource::send_frames() {
  if (!mirror_) {
    send_to_all_followers();
  } else if (FollowerFeed* feed = find_mirror_feed()) {
    feed->send_frames();
  }
}

void StreamSource::send_to_all_followers() {
  for (const auto& [node_name, feed] : feeds_) feed->send_frames();
}

void StreamSource::set_mirror(const FollowerFeed* feed) {
  if (feed == nullptr) {
    mirror_.reset();
    is_mirror_frozen_ = false;
    data_.get_store().get_disk_space().set_standby_level(SpaceLevel::kAmple);
    data_.get_log().pin_frames_after(std::nullopt);
    return;
  }
  set_mirror(Mirror{feed->get_follower(), feed->get_progress()});
  mirror_receive_time_ = feed->get_last_receive_time();
}

void StreamSource::set_mirror(const Mirror& mirror) {
  mirror_ = mirror;
  mirror_receive_time_ = context_.loop.get_time();
  is_mirror_frozen_ = false;
  data_.get_log().pin_frames_after(mirror_->progress.received_lsn);
}

void StreamSource::set_mirror_frozen(bool is_frozen) {
  is_mirror_frozen_ = is_frozen && mirror_;
  send_to_all_followers();
}

void StreamSource::handle_acknowledgement(FollowerFeed& feed) {
  if (feed.is_mirror()) {
    Acknowledgement& progress = mirror_->progress;
    const Acknowledgement previous = std::exchange(progress, feed.get_progress());
    for (const auto lsn : {&Acknowledgement::received_lsn, &Acknowledgement::durable_lsn}) {
      if (is_mirror_frozen_ || progress.*lsn < previous.*lsn) progress.*lsn = previous.*lsn;
    }
    progress.echoed_send_time = std::max(progress.echoed_send_time, previous.echoed_send_time);
    mirror_receive_time_ = feed.get_last_receive_time();
    data_.get_log().pin_frames_after(progress.received_lsn);
    data_.get_store().get_disk_space().set_standby_level(progress.space_level);
    if (progress.received_lsn > previous.received_lsn && feeds_.size() > 1 &&
        !spare_timer_.is_pending()) {
      spare_timer_.start_after(kSpareBatchInterval);
    }
  }
  if (observer_) observer_(feed);
  if (!observer_ || is_mirror_frozen_) context_.role_event.notify_all();
}

void StreamSource::trim_log(Lsn needed_lsn) {
  const bool is_transferring =
      last_transfer_time_ &&
      context_.loop.get_time() - *last_transfer_time_ < kTransferRetentionTime;
  const DiskSpace& space = data_.get_store().get_disk_space();
  const std::uint64_t low_space_size = std::max(context_.options.checkpoint_wal_size,
                                                is_transferring ? space.get_reserve_size() / 4 : 0);
  std::uint64_t peer_size =
      context_.options.wal_retention_size * (is_transferring ? kTransferRetentionFactor : 1);
  if (space.get_level() >= SpaceLevel::kLow) peer_size = std::min(peer_size, low_space_size);
  const WalRetentionSlot peer_slot(data_.get_log().get_retention(), needed_lsn, peer_size);
  // A peer can copy the data instead, but a slot or an archive loses changes. So a large
  // transaction is refused before it costs them their WAL.
  const bool is_short_of_space =
      space.is_low_without_undo() || space.get_level() >= SpaceLevel::kExhausted;
  if (ReplicatedState* state = data_.get_state()) {
    bulk_allowance_.add_sample(state->get_versions().get_table().get_written_size(),
                               context_.loop.get_time());
  }
  // Writes stop well above this, except on a spare, which refuses none.
  const bool is_critical = space.get_available_size() < space.get_reserve_size() / 8;
  const std::uint64_t current_consumer_size =
      std::max(low_space_size, space.get_reserve_size() / 4) + bulk_allowance_.get_size();
  data_.get_log().trim_entries(!is_short_of_space ? std::numeric_limits<std::uint64_t>::max()
                               : is_critical      ? low_space_size
                                                  : current_consumer_size);
}

void StreamSource::handle_tick() {
  for (const auto& [node_name, feed] : feeds_) feed->handle_tick();
  for (auto& [backup_id, backup] : backups_) backup.handle_tick();
  for (SiteFeed& feed : site_feeds_) feed.handle_tick();
  site_feeds_.remove_if([](const SiteFeed& feed) { return !feed.is_open(); });
  std::erase_if(feeds_, [](const auto& entry) { return !entry.second->is_open(); });
  std::erase_if(copies_, [](const auto& entry) { return !entry.second->is_active(); });
  std::erase_if(backups_, [](const auto& entry) { return !entry.second.is_active(); });
  if (!copies_.empty() || !backups_.empty() ||
      std::ranges::any_of(feeds_, [](const auto& entry) { return !entry.second->is_live(); })) {
    last_transfer_time_ = context_.loop.get_time();
  }
}

void StreamSource::close_connections() {
  for (const auto& [node_name, feed] : feeds_) feed->close_connection();
  for (const auto& [node_name, copy] : copies_) copy->close_connection();
  close_replica_connections();
}

Duration StreamSource::get_mirror_silence() const {
  return context_.clock.get_time_since(mirror_receive_time_);
}

FollowerFeed* StreamSource::find_mirror_feed() const {
  const auto entry = feeds_.find(mirror_->member.node_name);
  const bool is_found =
      entry != feeds_.end() && entry->second->is_mirror() && entry->second->is_open();
  return is_found ? entry->second.get() : nullptr;
}

}  // namespace holdfast
