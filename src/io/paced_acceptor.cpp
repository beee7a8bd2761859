#include "io/paced_acceptor.h"

#include <poll.h>

#include <algorithm>
#include <utility>

#include "io/tls_stream.h"

namespace holdfast {
namespace {

// Lets the loop read the first message of a connection before it starts the next.
constexpr Duration kStartInterval = std::chrono::microseconds(200);
constexpr Duration kMaxPauseTime = std::chrono::milliseconds(10);

Duration get_handshake_time() { return std::chrono::floor<Duration>(get_total_handshake_time()); }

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
  if (!start_timer_.is_pending()) start_timer({});
}

void PacedAcceptor::start_timer(Duration delay) {
  handshake_time_ = get_handshake_time();
  start_timer_.start_after(delay);
}

void PacedAcceptor::start_next_connection() {
  while (!waiting_descriptors_.empty() && is_closed_by_peer(waiting_descriptors_.back()))
    waiting_descriptors_.pop_back();
  if (waiting_descriptors_.empty()) return;
  // A task that waits for the disk needs an iteration for each call, so it needs a pause in which
  // iterations are short. A few handshakes of other connections must not prolong that forever.
  if (const Duration used_time = get_handshake_time() - handshake_time_;
      used_time > Duration::zero() && !std::exchange(has_paused_, true)) {
    return start_timer(std::min(used_time, kMaxPauseTime));
  }
  has_paused_ = false;
  FileDescriptor descriptor = std::move(waiting_descriptors_.back());
  waiting_descriptors_.pop_back();
  start_timer(kStartInterval);
  if (auto socket = adopt_accepted_socket(loop_, std::move(descriptor))) {
    const TcpAcceptor::AcceptHandler on_accept = on_accept_;
    on_accept(std::move(socket));
  }
}

}  // namespace holdfast
