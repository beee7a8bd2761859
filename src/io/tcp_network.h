#pragma once

#include "common/network.h"
#include "common/process_notice.h"
#include "io/send_thread.h"
#include "io/system_event_loop.h"
#include "io/tls_context.h"

namespace holdfast {

// Size-prefixed messages over TcpSocket. Addresses are numeric, as SocketAddress requires.
class TcpNetwork final : public Network {
 public:
  // With a `tls_directory`, every connection uses mutual TLS and leads to a node, and only a
  // listener on `client_address` accepts gateways. Throws as TlsContext does.
  explicit TcpNetwork(SystemEventLoop& loop, std::filesystem::path tls_directory = {},
                      std::string client_address = {});

  std::unique_ptr<Connection> connect_to(const std::string& address) override;
  std::unique_ptr<Listener> listen_on(
      const std::string& address,
      std::function<void(std::unique_ptr<Connection>)> on_accept) override;

 private:
  SystemEventLoop& loop_;
  std::filesystem::path tls_directory_;
  std::string client_address_;
  std::optional<TlsContext> connecting_context_;
  // For accepted connections, which carry a primary's frames and replies. Only if the loop polls.
  std::unique_ptr<SendThread> send_thread_;
};

// Returns the argument of broadcast_notice() for `notice`.
std::string encode_notice(const NoticeOrMessage<std::monostate>& notice);

}  // namespace holdfast
