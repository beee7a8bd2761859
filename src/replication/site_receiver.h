#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "replication/local_data.h"
#include "replication/peer_channel.h"
#include "replication/site_messages.h"

namespace holdfast {

struct SiteConnection {
  SiteOffer offer;
  std::unique_ptr<PeerChannel> channel;
};

// Asks the node at `address` for its offer as a node of `pair_id`. Returns nothing if it does not
// answer, or once `is_cancelled` returns true. Suspends.
std::optional<SiteConnection> connect_to_site_source(NodeContext& context,
                                                     const std::string& address, PairId pair_id,
                                                     const std::function<bool()>& is_cancelled);

// A replica node's end of a SiteFeed.
class SiteReceiver {
 public:
  // Precondition: the state is loaded, and the log is a prefix of the source's.
  SiteReceiver(NodeContext& context, LocalData& data, std::unique_ptr<PeerChannel> channel);
  SiteReceiver(const SiteReceiver&) = delete;
  SiteReceiver& operator=(const SiteReceiver&) = delete;
  ~SiteReceiver() { data_.get_log().request_sync(); }

  void handle_tick();

  // Returns whether another source should be tried: this one is lost, or has sent all that it has
  // and gets no more.
  [[nodiscard]] bool is_exhausted() const;
  // Returns NodeContext::log_complete_time for this node.
  [[nodiscard]] std::optional<WallTime> get_complete_time() const;

 private:
  void receive_batch(std::string_view message);
  void send_acknowledgement();

  NodeContext& context_;
  LocalData& data_;
  std::unique_ptr<PeerChannel> channel_;
  SiteAcknowledgement acknowledgement_;
  std::optional<WallTime> complete_time_;
  bool is_source_outdated_ = false;
  TimePoint sync_time_;
};

}  // namespace holdfast
