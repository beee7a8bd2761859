#include "support/reserved_port.h"

#include "io/socket_address.h"
#include "io/tcp_acceptor.h"

namespace holdfast {

// The reservation is a UDP socket on the same port number: it leaves the TCP port free, and ends
// with its process.
ReservedPort::ReservedPort() {
  constexpr int kFirstPort = 22000;
  constexpr int kLastPort = 22999;
  for (int port = kFirstPort; port <= kLastPort; ++port) {
    address_ = "127.0.0.1:" + std::to_string(port);
    const SocketAddress address(address_);
    reservation_ = FileDescriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    if (bind(reservation_.get_value(), address.get_native_address(), address.get_native_size()) !=
        0) {
      continue;
    }
    try {
      open_listening_socket(address_, PortSharing::kExclusive);
      return;
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::address_in_use) throw;
    }
  }
  throw std::runtime_error("no port from 22000 to 22999 is free");
}

}  // namespace holdfast
