#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "replication/backup_source.h"
#include "replication/bulk_log_allowance.h"
#include "replication/data_copy.h"
#include "replication/follower_feed.h"
#include "replication/log_source.h"
#include "replication/site_feed.h"

namespace holdfast {

// Serves a node's log and data file to other nodes: as primary, or in the recovery of a pair. It
// must be destroyed before the log is truncated.
class StreamSource {
 public:
  using Feeds = std::map<std::string, std::unique_ptr<FollowerFeed>>;

  StreamSource(NodeContext& context, LocalData& data);

  // Returns false, without taking `channel`, if this log cannot continue the follower's.
  bool accept_follower(const StreamRequest& request, std::unique_ptr<PeerChannel>& channel);
  void accept_copy(const CopyRequest& request, std::unique_ptr<PeerChannel> channel);
  // Precondition: a SiteOffer has been sent on `channel`.
  void accept_replica(std::unique_ptr<PeerChannel> channel) {
    site_feeds_.emplace_back(context_, data_, std::move(channel));
  }
  void close_replica_connections() {
    for (SiteFeed& feed : site_feeds_) feed.close_connection();
  }
  // Returns the bytes of a backup that are ready, and starts it if it is new. Throws
  // std::runtime_error if it has failed or cannot start.
  BackupPiece take_backup_piece(const BackupRequest& request);
  // See LogSource::take_piece().
  std::optional<LogPiece> take_log_piece(const LogRequest& request);

  // Sends new frames: to the mirror at once, and to the spares in batches if there is a mirror.
  void send_frames();
  // Makes the follower of `feed` the mirror, or leaves none if `feed` is null.
  void set_mirror(const FollowerFeed* feed);
  // The mirror need not be connected. Precondition: the frames that it lacks are in memory.
  void set_mirror(const Mirror& mirror);
  // While the mirror is frozen, its received and durable LSNs do not advance, and so neither do
  // replies, commits, checkpoints and spares. A change of the mirror ends this.
  void set_mirror_frozen(bool is_frozen);
  // `observer` is called after each acknowledgement, when the mirror's progress is up to date.
  void set_observer(std::function<void(FollowerFeed&)> observer) {
    observer_ = std::move(observer);
  }
  // Recycles the WAL that neither this node nor, within the retention limit, a peer needs.
  void trim_log(Lsn needed_lsn);
  void handle_tick();
  // Unlike destruction, this does not wait for disk operations.
  void close_connections();

  [[nodiscard]] const Feeds& get_feeds() const { return feeds_; }
  [[nodiscard]] const std::optional<Mirror>& get_mirror() const { return mirror_; }
  // Precondition of these two: there is a mirror.
  [[nodiscard]] bool is_mirror_connected() const { return find_mirror_feed() != nullptr; }
  [[nodiscard]] Duration get_mirror_silence() const;

 private:
  void handle_acknowledgement(FollowerFeed& feed);
  void send_to_all_followers();
  [[nodiscard]] FollowerFeed* find_mirror_feed() const;

  NodeContext& context_;
  LocalData& data_;
  std::optional<Mirror> mirror_;
  TimePoint mirror_receive_time_;
  bool is_mirror_frozen_ = false;
  std::optional<TimePoint> last_transfer_time_;
  std::uint64_t log_transfer_count_ = 0;
  BulkLogAllowance bulk_allowance_;
  std::function<void(FollowerFeed&)> observer_;
  Timer spare_timer_;
  Feeds feeds_;
  std::map<std::string, std::unique_ptr<CopySender>> copies_;
  std::map<BackupId, BackupSource> backups_;
  std::optional<LogSource> log_source_;
  std::list<SiteFeed> site_feeds_;
};

}  // namespace holdfast
