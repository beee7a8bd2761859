#include "gateway/reply_grouping.h"

#include <sys/socket.h>

namespace holdfast {

ReplyGrouping::ReplyGrouping(TcpSocket& socket) {
  if (const std::optional<RemoteEndpoint> peer = socket.find_peer_endpoint()) {
    has_loopback_peer_ = peer->host.starts_with("127.") || peer->host == "::1";
    return;
  }
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  if (getsockopt(socket.get_descriptor(), SOL_SOCKET, SO_PEERCRED, &credentials, &size) == 0)
    socket.set_flush_group(credentials.pid);
}

// Loopback input is processed on the core of its sender, which therefore stands for that thread.
void ReplyGrouping::update_group(TcpSocket& socket) const {
  if (!has_loopback_peer_) return;
  int core_index = -1;
  socklen_t size = sizeof(core_index);
  getsockopt(socket.get_descriptor(), SOL_SOCKET, SO_INCOMING_CPU, &core_index, &size);
  socket.set_flush_group(core_index + 1);
}

}  // namespace holdfast
