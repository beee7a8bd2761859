#pragma once

#include "common/network.h"
#include "common/process_notice.h"
#include "io/system_event_loop.h"

namespace holdfast {

// Size-prefixed messages over TcpSocket. Addresses are numeric, as SocketAddress requires.
class TcpNetwork final : public Network {
 public:
  explicit TcpNetwork(SystemEventLoop& loop) : loop_(loop) {}

  std::unique_ptr<Connection> connect_to(const std::string& address) override;
  std::unique_ptr<Listener> listen_on(
      const std::string& address,
      std::function<void(std::unique_ptr<Connection>)> on_accept) override;

 private:
  SystemEventLoop& loop_;
};

// Returns the argument of broadcast_notice() for `notice`.
std::string encode_notice(const NoticeOrMessage<std::monostate>& notice);

}  // namespace holdfast
