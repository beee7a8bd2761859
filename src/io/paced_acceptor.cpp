#include "io/paced_acceptor.h"

#include <poll.h>

#include <utility>

namespace holdfast {
namespace {

// Lets the loop read the first message of a connection before it starts the next.
constexpr Duration kStartInterval = std::chrono::microseconds(200);
constexpr Duration kMaxPauseTime = std::chrono::milliseconds(20);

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
  if (!start_timer_.is_pending()) start_timer_.start_soon();
}

void PacedAcceptor::start_next_connection() {
  while (!waiting_descriptors_.empty() && is_closed_by_peer(waiting_descriptors_.back()))
    waiting_descriptors_.pop_back();
  if (waiting_descriptors_.empty()) return;
  // A stream of other connections' handshakes must not delay this one forever.
  const TimePoint now = loop_.get_time();
  if (!loop_.get_handshakes().is_empty() && now - last_start_time_ < kMaxPauseTime)
    return start_timer_.start_after(kStartInterval);
  last_start_time_ = now;
  FileDescriptor descriptor = std::move(waiting_descriptors_.back());
  waiting_descriptors_.pop_back();
  start_timer_.start_after(kStartInterval);
  if (auto socket = adopt_accepted_socket(loop_, std::move(descriptor))) {
    const TcpAcceptor::AcceptHandler on_accept = on_accept_;
    on_accept(std::move(socket));
  }
}

}  // namespace holdfast
