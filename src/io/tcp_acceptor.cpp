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

std::unique_ptr<TcpSocket> adopt_accepted_socket(SystemEventLoop& loop,
                                                 FileDescriptor descriptor) try {
  return std::make_unique<TcpSocket>(loop, std::move(descriptor));
} catch (const std::system_error& error) {
  spdlog::warn("{}", error.what());
  return nullptr;
}

TcpAcceptor::TcpAcceptor(SystemEventLoop& loop, const std::string& address,
                         PortSharing port_sharing, AcceptHandler on_accept)
    : TcpAcceptor(loop, address, open_listening_socket(address, port_sharing),
                  [&loop, on_accept = std::move(on_accept)](FileDescriptor descriptor) {
                    if (auto socket = adopt_accepted_socket(loop, std::move(descriptor))) {
                      on_accept(std::move(socket));
                    }
                  }) {}

TcpAcceptor::TcpAcceptor(SystemEventLoop& loop, std::string address, FileDescriptor listener,
                         DescriptorHandler on_accept)
    : PolledDescriptor(loop),
      address_(std::move(address)),
      on_accept_(std::make_shared<const DescriptorHandler>(std::move(on_accept))),
      retry_timer_(loop, [this] { set_polled_events(EPOLLIN); }) {
  start_polling(std::move(listener), EPOLLIN);
}

void TcpAcceptor::handle_events(std::uint32_t /*events*/) {
  accept_connections(kMaxAcceptsPerEvent);
}

void TcpAcceptor::accept_connections(int max_count) {
  const auto on_accept = on_accept_;
  // A use count of 1 means that the handler destroyed the acceptor.
  for (int count = 0; count < max_count && on_accept.use_count() > 1; ++count) {
    if (has_capacity_ && !has_capacity_())
      return back_off(
          {EMFILE, std::generic_category(), "cannot accept a connection on " + address_});
    FileDescriptor descriptor(
        accept4(get_descriptor(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!descriptor.is_valid()) {
      if (errno != EAGAIN && errno != ECONNABORTED && errno != EINTR) {
        back_off({errno, std::generic_category(), "cannot accept a connection on " + address_});
      }
      return;
    }
    is_failing_ = false;
    (*on_accept)(std::move(descriptor));
  }
}

void TcpAcceptor::back_off(const std::system_error& error) {
  if (!std::exchange(is_failing_, true)) spdlog::warn("{}; retrying", error.what());
  set_polled_events(0);
  retry_timer_.start_after(kRetryDelay);
}

}  // namespace holdfast
