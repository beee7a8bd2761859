#include "io/paced_acceptor.h"

#include <poll.h>

namespace holdfast {
namespace {

// Less than a handshake takes, so a backlog gets one start in each iteration of the loop.
constexpr Duration kStartInterval = std::chrono::milliseconds(1);

bool is_closed_by_peer(const FileDescriptor& descriptor) {
  pollfd request{.fd = descriptor.get_value(), .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

}  // namespace

PacedAcceptor::PacedAcceptor(SystemEventLoop& loop, const std::string& address,
                             TcpAcceptor::AcceptHandler on_accept)
    : loop_(loop),
      on_accept_(std::move(on_accept)),
      start_timer_(loop, [this] { start_next_connection(); }),
      acceptor_(loop, address, open_listening_socket(address, PortSharing::kExclusive),
                [this](FileDescriptor descriptor) { queue_connection(std::move(descriptor)); }) {}

void PacedAcceptor::queue_connection(FileDescriptor descriptor) {
  while (!waiting_descriptors_.empty() && is_closed_by_peer(waiting_descriptors_.front()))
    waiting_descriptors_.pop_front();
  waiting_descriptors_.push_back(std::move(descriptor));
  if (!start_timer_.is_pending()) start_timer_.start_at(next_start_time_);
}

void PacedAcceptor::start_next_connection() {
  while (!waiting_descriptors_.empty() && is_closed_by_peer(waiting_descriptors_.back()))
    waiting_descriptors_.pop_back();
  if (waiting_descriptors_.empty()) return;
  FileDescriptor descriptor = std::move(waiting_descriptors_.back());
  waiting_descriptors_.pop_back();
  next_start_time_ = loop_.get_time() + kStartInterval;
  if (!waiting_descriptors_.empty()) start_timer_.start_at(next_start_time_);
  if (auto socket = adopt_accepted_socket(loop_, std::move(descriptor))) {
    const TcpAcceptor::AcceptHandler on_accept = on_accept_;
    on_accept(std::move(socket));
  }
}

}  // namespace holdfast
