#include "failover/replica_resources.h"

#include <fmt/core.h>

#include <stdexcept>

#include "common/check.h"
#include "txn/version_store.h"

namespace holdfast {

ReplicaResources::ReplicaResources(NodeContext& context, ClientServer& clients,
                                   ReplicatedStateFactory create_state)
    : context_(context), clients_(clients), create_state_(std::move(create_state)) {}

void ReplicaResources::open_data() {
  HOLDFAST_CHECK(!data_);
  has_opened_log_ = false;
  closed_end_epoch_ = {};
  data_ = LocalData::open_directory(context_);
  condition_ = data_ ? DataCondition::kIntact : DataCondition::kEmpty;
  if (data_) source_ = std::make_unique<StreamSource>(context_, *data_);
}

void ReplicaResources::open_log() {
  has_opened_log_ = true;
  data_ = LocalData::open_directory(context_);
  if (!data_) return;
  condition_ = DataCondition::kLogOnly;
  source_ = std::make_unique<StreamSource>(context_, *data_);
}

void ReplicaResources::end_incarnation() {
  if (has_log()) closed_end_epoch_ = data_->get_log().get_end_position().epoch;
  if (primary_) primary_->stop_serving();
  if (source_) source_->close_connections();
  stop_following();
  has_ended_ = true;
  condition_ = DataCondition::kClosed;
  context_.self.incarnation = context_.random.generate_value<Incarnation>();
}

void ReplicaResources::close_data(DataCondition condition) {
  if (primary_) primary_->stop_serving();
  stop_following();
  source_.reset();
  data_.reset();
  primary_.reset();
  has_ended_ = false;
  condition_ = condition;
}

void ReplicaResources::truncate_log(Lsn lsn) {
  HOLDFAST_CHECK(data_->get_state() == nullptr);
  source_.reset();
  condition_ = DataCondition::kClosed;
  data_->get_log().truncate_after(lsn);
  condition_ = DataCondition::kIntact;
  source_ = std::make_unique<StreamSource>(context_, *data_);
}

void ReplicaResources::start_following(const Member& source) {
  // While the primary could continue, the standby must show that it accepts new connections.
  const bool has_lost_primary =
      receiver_ &&
      (!receiver_->is_established() || receiver_->get_silence() >= context_.timeouts.min_heartbeat);
  stop_following();
  load_state();
  std::unique_ptr<PeerChannel> channel =
      has_lost_primary ? standby_channel_.take_channel(source.node_name) : nullptr;
  receiver_ = std::make_unique<StreamReceiver>(context_, *data_, source, std::move(channel));
}

Position ReplicaResources::prepare_promotion() {
  stop_following();
  load_state();
  data_->wait_until_applied();
  return data_->get_log().sync_entries();
}

void ReplicaResources::start_epoch(Epoch epoch, EpochKind kind, Lsn published_lsn,
                                   const std::optional<Mirror>& candidate) {
  if (!primary_) primary_ = std::make_unique<PrimaryStream>(context_, *data_, *source_, clients_);
  primary_->start_epoch(epoch, kind, published_lsn, candidate);
}

void ReplicaResources::demote_primary() {
  primary_->demote_state();
  primary_.reset();
}

void ReplicaResources::handle_stream_request(const StreamRequest& request,
                                             std::unique_ptr<PeerChannel> channel) {
  if (can_serve(request.source_incarnation) && source_->accept_follower(request, channel)) return;
  channel->send_message(encode_value(SourceMessage{StreamRejection{}}));
}

void ReplicaResources::handle_copy_request(const CopyRequest& request,
                                           std::unique_ptr<PeerChannel> channel) {
  if (can_serve(request.source_incarnation)) source_->accept_copy(request, std::move(channel));
}

void ReplicaResources::handle_site_request(const SiteRequest& request, const Configuration& record,
                                           std::unique_ptr<PeerChannel> channel) {
  channel->send_message(encode_value(
      SiteOffer{context_.self, record, describe_log(), context_.log_complete_time.has_value()}));
  if (condition_ == DataCondition::kIntact && record.is_site_follower(request.follower_pair_id))
    source_->accept_replica(std::move(channel));
}

// The source may be destroyed at any suspension, so this polls instead of waiting inside it.
BackupPiece ReplicaResources::wait_for_backup_piece(const BackupRequest& request) {
  const TimePoint deadline = context_.loop.get_time() + std::chrono::seconds(1);
  while (true) {
    BackupPiece piece = get_intact_source().take_backup_piece(request);
    if (!piece.bytes.empty() || context_.loop.get_time() > deadline) return piece;
    context_.scheduler.sleep_for(std::chrono::milliseconds(1));
  }
}

LogPiece ReplicaResources::wait_for_log_piece(const LogRequest& request) {
  while (true) {
    std::optional<LogPiece> piece = get_intact_source().take_log_piece(request);
    // Only the other nodes, and a former source's primary, can lag behind the archive.
    if (get_primary() != nullptr && primary_->are_commits_enabled() && !request.max_lsn &&
        request.archived_position.lsn > data_->get_log().get_end_lsn()) {
      throw std::runtime_error(
          fmt::format("the archive ends at {}, which is after the end of the node's log; if the "
                      "node is still the primary, archive to a new URL",
                      format_position(request.archived_position)));
    }
    if (piece) return std::move(*piece);
    context_.scheduler.sleep_for(std::chrono::milliseconds(1));
  }
}

StreamSource& ReplicaResources::get_intact_source() const {
  if (condition_ != DataCondition::kIntact) throw std::runtime_error("it has no intact, open data");
  return *source_;
}

void ReplicaResources::append_heartbeat_if_due() {
  const TimePoint now = context_.loop.get_time();
  if (get_primary() == nullptr || !primary_->are_commits_enabled() ||
      now - heartbeat_time_ < std::chrono::seconds(1) ||
      data_->get_state()->get_oldest_pending_commit()) {
    return;
  }
  heartbeat_time_ = now;
  data_->get_state()->get_versions().append_timestamp();
}

std::optional<WallTime> ReplicaResources::find_complete_time() const {
  if (site_receiver_) return site_receiver_->get_complete_time();
  const Duration max_silence = context_.timeouts.silent_witness;
  const bool is_current =
      get_primary() != nullptr
          ? !source_->get_mirror() || source_->get_mirror_silence() < max_silence
          : receiver_ && data_->has_volatile_state() && receiver_->get_silence() < max_silence;
  return is_current ? std::optional(context_.loop.get_wall_time()) : std::nullopt;
}

void ReplicaResources::handle_tick(Lsn needed_lsn, const Configuration& record) {
  context_.log_complete_time = find_complete_time();
  const bool is_following_spare = receiver_ && receiver_->get_source() == record.primary &&
                                  record.standby && !record.has_member(context_.self.node_name);
  standby_channel_.handle_tick(is_following_spare ? record.standby->node_name : "");
  if (!has_log()) return;
  data_->handle_tick();
  const Position end_position = data_->get_log().get_end_position();
  if (std::exchange(ticked_position_, end_position) != end_position && receiver_) {
    last_frame_time_ = context_.loop.get_wall_time();
  }
  if (primary_) primary_->handle_tick();
  if (receiver_) receiver_->handle_tick();
  if (site_receiver_) site_receiver_->handle_tick();
  if (!record.site) source_->close_replica_connections();
  source_->handle_tick();
  std::optional<WalRetentionSlot> archive_slot;
  const bool has_unarchived_commits =
      context_.archived_lsn != Lsn{} && context_.archived_lsn < record.published_lsn;
  if (record.archive && (!record.is_replica() || has_unarchived_commits)) {
    archive_slot.emplace(data_->get_log().get_retention(), context_.archived_lsn,
                         context_.options.max_archive_backlog);
    append_heartbeat_if_due();
  }
  std::optional<WalRetentionSlot> replica_slot;
  if (record.site && !record.is_replica()) {
    replica_slot.emplace(data_->get_log().get_retention(), context_.replica_needed_lsn,
                         context_.options.max_archive_backlog);
  } else {
    context_.replica_needed_lsn = {};
  }
  source_->trim_log(needed_lsn);
}

LogDescription ReplicaResources::describe_log() const {
  LogDescription description = has_log() ? data_->get_log().get_description() : LogDescription{};
  description.condition = condition_;
  if (has_log()) description.published_lsn = data_->get_published_lsn();
  return description;
}

bool ReplicaResources::has_log() const {
  return condition_ == DataCondition::kIntact || condition_ == DataCondition::kLogOnly;
}

bool ReplicaResources::can_serve(Incarnation incarnation) const {
  return has_log() && incarnation == context_.self.incarnation;
}

}  // namespace holdfast
