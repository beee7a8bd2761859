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
  using RequestHandler = std::function<AdminReply(const AdminRequest&)>;

  AdminServer(NodeContext& context, RequestHandler handle_request)
      : context_(context), handle_request_(std::move(handle_request)) {}

  void accept_request(const AdminEnvelope& envelope, std::unique_ptr<PeerChannel> channel);
  void handle_tick();

 private:
  struct Call {
    std::unique_ptr<PeerChannel> channel;
    Task task;
  };

  AdminReply run_request(std::string_view encoded_request);

  NodeContext& context_;
  RequestHandler handle_request_;
  std::list<Call> calls_;
};

}  // namespace holdfast
