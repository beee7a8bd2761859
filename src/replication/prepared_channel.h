#pragma once

#include <memory>
#include <string>

#include "replication/peer_channel.h"

namespace holdfast {

// An authenticated connection to one peer on which no request has been sent yet. A spare keeps one
// to the standby, so that a takeover waits for no handshake (journal/takeover-stall.md).
class PreparedChannel {
 public:
  explicit PreparedChannel(NodeContext& context) : context_(context) {}

  // Keeps a connection to `node_name`, or none if that is empty.
  void handle_tick(const std::string& node_name);
  // Returns null unless `node_name` has recently answered on the connection.
  [[nodiscard]] std::unique_ptr<PeerChannel> take_channel(const std::string& node_name);

 private:
  NodeContext& context_;
  std::string node_name_;
  std::unique_ptr<PeerChannel> channel_;
  bool has_answer_ = false;
  TimePoint next_send_time_;
};

}  // namespace holdfast
