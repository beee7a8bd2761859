#pragma once

#include <deque>
#include <string>

#include "io/tcp_acceptor.h"

namespace holdfast {

// For connections that begin with a TLS handshake, which takes milliseconds. It passes on one
// connection at a time, when the loop's HandshakeQueue is empty. The newest goes first, because the
// client of an older one may give up before its handshake ends.
class PacedAcceptor final : public Listener {
 public:
  // Throws as open_listening_socket does. `on_accept` may destroy the acceptor.
  PacedAcceptor(SystemEventLoop& loop, const std::string& address,
                TcpAcceptor::AcceptHandler on_accept);

 private:
  void queue_connection(FileDescriptor descriptor);
  void start_next_connection();

  SystemEventLoop& loop_;
  TcpAcceptor::AcceptHandler on_accept_;
  std::deque<FileDescriptor> waiting_descriptors_;  // Oldest first.
  TimePoint last_start_time_;
  Timer start_timer_;
  TcpAcceptor acceptor_;
};

}  // namespace holdfast
