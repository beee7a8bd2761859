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

// Returns null, and logs the cause, if `loop` cannot poll another descriptor.
std::unique_ptr<TcpSocket> adopt_accepted_socket(SystemEventLoop& loop, FileDescriptor descriptor);

// Accepts connections until its destruction. While the process has no free descriptor, new
// connections wait in the kernel's backlog.
class TcpAcceptor final : public Listener, private PolledDescriptor {
 public:
  using AcceptHandler = std::function<void(std::unique_ptr<TcpSocket>)>;
  using DescriptorHandler = std::function<void(FileDescriptor)>;

  // Throws as open_listening_socket does. `on_accept` may destroy the acceptor.
  TcpAcceptor(SystemEventLoop& loop, const std::string& address, PortSharing port_sharing,
              AcceptHandler on_accept);

  // Adopts the listening socket `listener`. `address` is for the log.
  TcpAcceptor(SystemEventLoop& loop, std::string address, FileDescriptor listener,
              DescriptorHandler on_accept);

  using PolledDescriptor::get_descriptor;
  using PolledDescriptor::release_descriptor;
  // While `has_capacity` returns false, connections wait as if the process had no free descriptor.
  void set_capacity_check(std::function<bool()> has_capacity) {
    has_capacity_ = std::move(has_capacity);
  }
  // Accepts up to `max_count` connections that are waiting now.
  void accept_connections(int max_count);

 private:
  void handle_events(std::uint32_t events) override;
  void back_off(const std::system_error& error);

  std::string address_;
  std::shared_ptr<const DescriptorHandler> on_accept_;
  std::function<bool()> has_capacity_;
  bool is_failing_ = false;
  Timer retry_timer_;
};

}  // namespace holdfast
