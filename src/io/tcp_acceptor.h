#pragma once

#include <functional>
#include <memory>
#include <string>

#include "common/network.h"
#include "io/system_event_loop.h"
#include "io/tcp_socket.h"

namespace holdfast {

enum class PortSharing {
  kExclusive,
  // SO_REUSEPORT: the kernel distributes connections among the acceptors of all threads and
  // processes that listen on the address.
  kShared,
};

// Returns a non-blocking socket that listens on `address`. Throws an exception that names
// `address` and the cause.
FileDescriptor open_listening_socket(const std::string& address, PortSharing port_sharing);

// Accepts TCP connections until its destruction. While the process has no free descriptor, new
// connections wait in the kernel's backlog.
class TcpAcceptor final : public Listener, private PolledDescriptor {
 public:
  using AcceptHandler = std::function<void(std::unique_ptr<TcpSocket>)>;

  // Throws as open_listening_socket does. `on_accept` may destroy the acceptor.
  TcpAcceptor(SystemEventLoop& loop, const std::string& address, PortSharing port_sharing,
              AcceptHandler on_accept);

 private:
  void handle_events(std::uint32_t events) override;
  void back_off(const std::system_error& error);

  std::string address_;
  std::shared_ptr<const AcceptHandler> on_accept_;
  bool is_failing_ = false;
  Timer retry_timer_;
};

}  // namespace holdfast
