#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>

#include "replication/local_data.h"
#include "replication/peer_channel.h"

namespace holdfast {

// The follower for which replies wait: the standby, or the candidate for admission.
struct Mirror {
  Member member;
  Acknowledgement progress;  // Its LSNs and its echoed time never decrease.
};

// The source's end of one stream connection. It sends live frames from the frame buffer, and
// durable-only frames from the WAL while the follower is behind the buffer.
class FollowerFeed {
 public:
  // `mirror` must outlive the feed. While it names another node, this follower gets only the frames
  // that the mirror has received, so that it can continue from the mirror after a takeover.
  FollowerFeed(NodeContext& context, LocalData& data, const std::optional<Mirror>& mirror,
               const StreamRequest& request, std::unique_ptr<PeerChannel> channel,
               std::function<void(FollowerFeed&)> on_acknowledgement);

  // Sends the live frames that flow control allows.
  void send_frames();
  void send_heartbeat() { send_batch({}); }
  void handle_tick();
  void close_connection() { channel_->close_connection(); }
  // Returns true once each time that the follower is on live frames and needs an image round.
  bool take_image_request();

  [[nodiscard]] const Member& get_follower() const { return follower_; }
  [[nodiscard]] const Acknowledgement& get_progress() const { return progress_; }
  [[nodiscard]] bool is_open() const { return channel_->is_open(); }
  [[nodiscard]] bool is_mirror() const { return mirror_ && mirror_->member == follower_; }
  // Returns whether the follower has received every durable-only frame, and needs no more of them.
  [[nodiscard]] bool is_live() const;
  [[nodiscard]] bool needs_images() const { return is_live() && !progress_.has_volatile_state; }
  [[nodiscard]] bool is_receiving_images() const { return needs_images() && has_requested_images_; }
  // Returns whether waiting for the follower can help: as of the last tick it was neither silent,
  // nor congested without advancing, as on a stalled or full disk.
  [[nodiscard]] bool is_progressing() const { return is_open() && is_progressing_; }
  // Returns the limit for the bytes in transit: about what the follower has received in two ticks.
  [[nodiscard]] std::uint64_t get_window_size() const;
  // Precondition: is_open().
  [[nodiscard]] TimePoint get_last_receive_time() const {
    return channel_->get_last_receive_time();
  }

 private:
  void handle_acknowledgement(std::string_view message);
  void check_round_trip();
  [[nodiscard]] Duration get_takeover_delay(TimePoint now) const;
  void retain_frames();
  void send_buffered_frames();
  void send_wal_entries();
  void read_wal_entries();
  void send_batch(std::vector<std::string_view> frames);
  [[nodiscard]] bool has_window() const;

  NodeContext& context_;
  LocalData& data_;
  const std::optional<Mirror>& mirror_;
  Member follower_;
  std::function<void(FollowerFeed&)> on_acknowledgement_;
  Acknowledgement progress_;
  TimePoint checked_send_time_;
  Duration raised_delay_{};  // FrameBatch::takeover_delay after a slow round trip.
  TimePoint raised_delay_end_time_;
  Lsn sent_lsn_;
  std::uint64_t sent_byte_count_ = 0;
  // The received byte count at each of the last ticks, latest first.
  std::array<std::uint64_t, 3> tick_byte_counts_{};
  bool is_progressing_ = true;
  unsigned stalled_tick_count_ = 0;
  Lsn last_durable_only_lsn_{};
  bool has_requested_images_ = false;
  bool has_sent_since_tick_ = false;
  std::unique_ptr<PeerChannel> channel_;
  Signal window_opened_;
  Task wal_task_;
};

}  // namespace holdfast
