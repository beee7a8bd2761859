#pragma once

#include <functional>
#include <memory>

#include "gateway/application_connection.h"
#include "gateway/gateway.h"
#include "gateway/startup_connection.h"

namespace holdfast {

// The part of a gateway that one thread runs: a client for each pair, and the application
// connections that use them. Workers share nothing.
class GatewayWorker {
 public:
  // `network` leads to the nodes.
  GatewayWorker(EventLoop& loop, Network& network, Random& random, const GatewayOptions& options);

  void serve_socket(std::unique_ptr<TcpSocket> socket);
  // Ends every connection with 57P01. Calls `on_stopped` once the pairs have confirmed the end of
  // the sessions and the output is delivered, or after one second.
  void start_shutdown(std::function<void()> on_stopped);

  [[nodiscard]] std::size_t get_connection_count() const {
    return connections_.get_connection_count();
  }

 private:
  void poll_shutdown();

  EventLoop& loop_;
  Random& random_;
  Duration startup_timeout_;
  PairClients clients_;
  ConnectionSet connections_;
  std::function<void()> on_stopped_;
  TimePoint shutdown_deadline_;
  Timer shutdown_timer_;
};

}  // namespace holdfast
