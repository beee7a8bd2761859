#pragma once

#include "replication/local_data.h"
#include "replication/peer_channel.h"

namespace holdfast {

// A follower's end of the stream from one incarnation of one node. It reconnects by itself.
//
// Its acknowledgements are what allows the primary to reply, so destroying it fences that primary.
class StreamReceiver {
 public:
  // Precondition: the state is loaded, and the log is a prefix of the source's.
  // `prepared_channel` may be null.
  StreamReceiver(NodeContext& context, LocalData& data, Member source,
                 std::unique_ptr<PeerChannel> prepared_channel);
  StreamReceiver(const StreamReceiver&) = delete;
  StreamReceiver& operator=(const StreamReceiver&) = delete;
  ~StreamReceiver();

  void handle_tick();

  [[nodiscard]] const Member& get_source() const { return source_; }
  [[nodiscard]] bool is_established() const { return subscription_.is_established(); }
  // Returns whether the source has refused to continue this log.
  [[nodiscard]] bool is_rejected() const { return is_rejected_; }
  [[nodiscard]] Duration get_silence() const { return subscription_.get_silence(); }
  // Returns this node's silence, as the source measured it when it sent its last batch.
  [[nodiscard]] Duration get_reported_silence() const { return reported_silence_; }

  // Until then, the source may release replies; see FrameBatch::takeover_delay.
  [[nodiscard]] TimePoint get_earliest_takeover_time() const { return earliest_takeover_time_; }

 private:
  PeerRequest make_request();
  void handle_message(std::string_view message);
  void receive_batch(const FrameBatch& batch);
  void report_readiness_change();
  void send_acknowledgement();

  NodeContext& context_;
  LocalData& data_;
  Member source_;
  bool is_rejected_ = false;
  bool is_mirror_ = false;
  Duration reported_silence_{};
  TimePoint earliest_takeover_time_;
  Acknowledgement acknowledgement_;  // The last one sent.
  Epoch acknowledged_epoch_{};
  bool has_sent_since_tick_ = false;
  TimePoint lazy_sync_time_;
  std::string encode_buffer_;
  Timer congestion_timer_;
  PeerSubscription subscription_;
};

}  // namespace holdfast
