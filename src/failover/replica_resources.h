#pragma once

#include <memory>

#include "replication/client_server.h"
#include "replication/local_data.h"
#include "replication/prepared_channel.h"
#include "replication/primary_stream.h"
#include "replication/site_receiver.h"
#include "replication/stream_receiver.h"
#include "replication/stream_source.h"

namespace holdfast {

// The parts of a replica that belong to one incarnation: its open data, and the streams into and
// out of it. The getters return null for a part that does not exist.
class ReplicaResources {
 public:
  ReplicaResources(NodeContext& context, ClientServer& clients,
                   ReplicatedStateFactory create_state);
  ReplicaResources(const ReplicaResources&) = delete;
  ReplicaResources& operator=(const ReplicaResources&) = delete;
  ~ReplicaResources() { close_data(DataCondition::kClosed); }

  // Precondition: the data is closed. Suspends.
  void open_data();
  // Opens corrupt data so that other nodes can follow its log. Suspends, and throws CorruptionError
  // if the log or the checkpoint's structure is damaged. Precondition: can_open_log().
  void open_log();
  // Stops serving and following, and renews the incarnation. Does not wait for the disk.
  void end_incarnation();
  // Destroys every part. `condition` is kClosed or kCorrupt.
  void close_data(DataCondition condition);

  // Precondition of the following: the data is intact.

  // Precondition: the state is not loaded. Suspends.
  void truncate_log(Lsn lsn);
  // These two suspend.
  void load_state() { data_->load_state(create_state_); }
  void start_following(const Member& source);
  // Precondition: the state is loaded, and a SiteOffer on `channel` continues the log.
  void start_following_site(std::unique_ptr<PeerChannel> channel) {
    site_receiver_ = std::make_unique<SiteReceiver>(context_, *data_, std::move(channel));
  }
  void stop_following_pair() { receiver_.reset(); }
  void stop_following() {
    receiver_.reset();
    site_receiver_.reset();
  }
  // Stops following, then applies and syncs the whole log. Returns the end of the WAL. Suspends.
  Position prepare_promotion();
  // Precondition: prepare_promotion() has returned, or the node is primary.
  void start_epoch(Epoch epoch, EpochKind kind, Lsn published_lsn,
                   const std::optional<Mirror>& candidate);
  // Makes the primary a follower without a source. Its standby still gets the remaining frames.
  void demote_primary();

  void handle_stream_request(const StreamRequest& request, std::unique_ptr<PeerChannel> channel);
  void handle_copy_request(const CopyRequest& request, std::unique_ptr<PeerChannel> channel);
  void handle_site_request(const SiteRequest& request, const Configuration& record,
                           std::unique_ptr<PeerChannel> channel);
  // Suspends, for at most a second, until the backup has bytes. Throws std::runtime_error.
  BackupPiece wait_for_backup_piece(const BackupRequest& request);
  // Suspends. Throws std::runtime_error.
  LogPiece wait_for_log_piece(const LogRequest& request);
  // `needed_lsn` is where the WAL that peers need begins.
  void handle_tick(Lsn needed_lsn, const Configuration& record);

  [[nodiscard]] LogDescription describe_log() const;
  // Returns the epoch at which the log ended when its incarnation did, or 0 after open_data().
  [[nodiscard]] Epoch get_closed_end_epoch() const { return closed_end_epoch_; }
  // Returns whether the data is corrupt and open_log() has not been tried.
  [[nodiscard]] bool can_open_log() const {
    return condition_ == DataCondition::kCorrupt && !has_opened_log_;
  }
  // Returns when the log last grew while this node followed another, to within a tick.
  [[nodiscard]] std::optional<WallTime> get_last_frame_time() const { return last_frame_time_; }
  [[nodiscard]] ClientServer& get_clients() const { return clients_; }
  [[nodiscard]] LocalData* get_data() const { return data_.get(); }
  [[nodiscard]] StreamSource* get_source() const { return source_.get(); }
  [[nodiscard]] StreamReceiver* get_receiver() const { return receiver_.get(); }
  [[nodiscard]] const SiteReceiver* get_site_receiver() const { return site_receiver_.get(); }
  [[nodiscard]] PrimaryStream* get_primary() const { return has_ended_ ? nullptr : primary_.get(); }

 private:
  // Throws std::runtime_error unless the data is intact.
  [[nodiscard]] StreamSource& get_intact_source() const;
  void append_heartbeat_if_due();
  [[nodiscard]] std::optional<WallTime> find_complete_time() const;
  [[nodiscard]] bool has_log() const;
  [[nodiscard]] bool can_serve(Incarnation incarnation) const;

  NodeContext& context_;
  ClientServer& clients_;
  ReplicatedStateFactory create_state_;
  DataCondition condition_ = DataCondition::kClosed;
  bool has_opened_log_ = false;
  Epoch closed_end_epoch_{};
  Position ticked_position_;
  std::optional<WallTime> last_frame_time_;
  TimePoint heartbeat_time_;
  bool has_ended_ = false;  // The open data belongs to an earlier incarnation.
  std::unique_ptr<PrimaryStream> primary_;
  std::unique_ptr<LocalData> data_;
  std::unique_ptr<StreamSource> source_;
  PreparedChannel standby_channel_{context_};
  std::unique_ptr<StreamReceiver> receiver_;
  std::unique_ptr<SiteReceiver> site_receiver_;
};

}  // namespace holdfast
