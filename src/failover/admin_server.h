#pragma once

#include <functional>
#include <list>
#include <memory>

#include "failover/admin_messages.h"
#include "replication/peer_channel.h"

namespace holdfast {

// The node's end of administrative connections. Each request runs in its own task.
class AdminServer {
 public:
  // May suspend. The task is cancelled if the client disconnects, so a handler asks the role
  // controller for any change and only waits for the result.
  using RequestHandler = std::function<AdminReply()>;

  explicit AdminServer(NodeContext& context) : context_(context) {}

  void start_call(std::unique_ptr<PeerChannel> channel, RequestHandler handle_request);
  void handle_tick();

 private:
  struct Call {
    std::unique_ptr<PeerChannel> channel;
    Task task;
  };

  NodeContext& context_;
  std::list<Call> calls_;
};

}  // namespace holdfast
