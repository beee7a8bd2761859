#pragma once

#include <algorithm>
#include <list>
#include <memory>
#include <vector>

#include "gateway/listen_endpoint.h"
#include "gateway/shared_state.h"
#include "io/tcp_acceptor.h"

namespace holdfast {

// The listening sockets of a gateway, which it gives up without refusing a connection: to a
// successor that is already running, or through systemd to the next process of its service.
class ListeningSockets {
 public:
  // `shared_state` may be null. Only the first serving process throws if an address is unavailable.
  // A later one has connections to continue, and keeps trying.
  ListeningSockets(SystemEventLoop& loop, std::vector<std::unique_ptr<ListenEndpoint>> endpoints,
                   TcpAcceptor::DescriptorHandler on_accept, std::function<bool()> has_capacity,
                   SharedGatewayState* shared_state);

  // Diverts new connections from each listener that has a successor, and closes those that the
  // previous call diverted. Returns whether one awaits the next call.
  bool yield_to_successors();
  void close_listeners();
  // Stops accepting, and leaves the listeners to the next serving process.
  std::vector<FileDescriptor> release_listeners();

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  // Returns whether systemd keeps every listener open after this process has exited.
  [[nodiscard]] bool are_all_stored() const {
    return std::ranges::all_of(entries_, &Entry::is_stored);
  }

 private:
  struct Entry {
    void divert_connections();
    void accept_remaining_connections() const;

    std::unique_ptr<ListenEndpoint> endpoint;
    std::unique_ptr<TcpAcceptor> acceptor;
    SharedGatewayState* shared_state;
    bool is_stored = false;  // In systemd.
    bool is_diverted = false;
  };

  // Moves `endpoint`, unless it throws.
  void open_listener(std::unique_ptr<ListenEndpoint>& endpoint, FileDescriptor inherited);
  void retry_endpoints();

  SystemEventLoop& loop_;
  TcpAcceptor::DescriptorHandler on_accept_;
  std::function<bool()> has_capacity_;
  SharedGatewayState* shared_state_;
  std::list<Entry> entries_;
  std::vector<std::unique_ptr<ListenEndpoint>> unavailable_endpoints_;
  Timer retry_timer_{loop_, [this] { retry_endpoints(); }};
};

}  // namespace holdfast
