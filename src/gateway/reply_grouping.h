#pragma once

#include "io/tcp_socket.h"

namespace holdfast {

// Makes the event loop write consecutively to the sockets that one thread or process of this
// machine reads. That reader then wakes once for all of them, and on a virtual machine a wake-up
// costs the gateway as much as a write. See journal/statement-cost.md.
class ReplyGrouping {
 public:
  explicit ReplyGrouping(TcpSocket& socket);

  // Follows each read.
  void update_group(TcpSocket& socket) const;

 private:
  bool has_loopback_peer_ = false;
};

}  // namespace holdfast
