#include "io/tcp_acceptor.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <limits>

#include "io/socket_address.h"

namespace holdfast {
namespace {

// The kernel reduces it to net.core.somaxconn.
constexpr int kBacklogSize = std::numeric_limits<int>::max();
constexpr std::chrono::milliseconds kRetryDelay{20};
constexpr int kMaxAcceptsPerEvent = 32;

bool enable_socket_option(const FileDescriptor& descriptor, int option) {
  const int enabled = 1;
  return setsockopt(descriptor.get_value(), SOL_SOCKET, option, &enabled, sizeof(enabled)) == 0;
}

}  // namespace

FileDescriptor open_listening_socket(const std::string& address, PortSharing port_sharing) {
  const SocketAddress socket_address(address);
  FileDescriptor descriptor(
      socket(socket_address.get_family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const bool is_listening =
      descriptor.is_valid() && enable_socket_option(descriptor, SO_REUSEADDR) &&
      (port_sharing == PortSharing::kExclusive || enable_socket_option(descriptor, SO_REUSEPORT)) &&
      bind(descriptor.get_value(), socket_address.get_native_address(),
           socket_address.get_native_size()) == 0 &&
      listen(descriptor.get_value(), kBacklogSize) == 0;
  if (!is_listening) throw_system_error("cannot listen on " + address);
  return descriptor;
}

TcpAcceptor::TcpAcceptor(SystemEventLoop& loop, const std::string& address,
                         PortSharing port_sharing, AcceptHandler on_accept)
    : PolledDescriptor(loop),
      address_(address),
      on_accept_(std::make_shared<const AcceptHandler>(std::move(on_accept))),
      retry_timer_(loop, [this] { set_polled_events(EPOLLIN); }) {
  start_polling(open_listening_socket(address, port_sharing), EPOLLIN);
}

void TcpAcceptor::handle_events(std::uint32_t /*events*/) {
  const auto on_accept = on_accept_;
  // A use count of 1 means that the handler destroyed the acceptor.
  for (int count = 0; count < kMaxAcceptsPerEvent && on_accept.use_count() > 1; ++count) {
    std::unique_ptr<TcpSocket> socket;
    try {
      FileDescriptor descriptor(
          accept4(get_descriptor(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!descriptor.is_valid()) {
        if (errno == EAGAIN || errno == ECONNABORTED || errno == EINTR) return;
        throw_system_error("cannot accept a connection on " + address_);
      }
      socket = std::make_unique<TcpSocket>(get_loop(), std::move(descriptor));
    } catch (const std::system_error& error) {
      back_off(error);
      return;
    }
    is_failing_ = false;
    (*on_accept)(std::move(socket));
  }
}

void TcpAcceptor::back_off(const std::system_error& error) {
  if (!std::exchange(is_failing_, true)) spdlog::warn("{}; retrying", error.what());
  set_polled_events(0);
  retry_timer_.start_after(kRetryDelay);
}

}  // namespace holdfast
