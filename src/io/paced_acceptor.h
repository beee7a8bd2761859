#pragma once

#include <deque>
#include <string>

#include "io/tcp_acceptor.h"

namespace holdfast {

// For connections that begin with a TLS handshake, which takes milliseconds of the loop's thread.
// It passes on one connection at a time, with other work in between. The newest goes first, because
// the client of an older one may give up before its handshake ends.
class PacedAcceptor final : public Listener {
 public:
  // Throws as open_listening_socket does. `on_accept` may destroy the acceptor.
  PacedAcceptor(SystemEventLoop& loop, const std::string& address,
                TcpAcceptor::AcceptHandler on_accept);

 private:
  void queue_connection(FileDescriptor descriptor);
  void start_timer(Duration delay);
  void start_next_connection();

  SystemEventLoop& loop_;
  TcpAcceptor::AcceptHandler on_accept_;
  std::deque<FileDescriptor> waiting_descriptors_;  // Oldest first.
  Duration handshake_time_{};  // The thread's total, when the timer was last started.
  bool has_paused_ = false;    // Since the last start.
  Timer start_timer_;
  TcpAcceptor acceptor_;
};

}  // namespace holdfast
