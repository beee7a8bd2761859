#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "bench/connection_uri.h"
#include "io/input_buffer.h"
#include "io/tcp_socket.h"
#include "protocol/postgres_messages.h"
#include "protocol/scram.h"

namespace holdfast::bench {

// What all connections of a process to one database share.
struct Target {
  explicit Target(const ConnectionUri& target_uri);

  ConnectionUri uri;
  scram::ClientKeyCache key_cache;
  std::optional<TlsContext> tls_context;
  std::int64_t service_count = 0;
  std::vector<Target*> servers{this};  // See ShardedConnection.
};

// A PostgreSQL protocol connection that logs in with SCRAM-SHA-256 or without authentication.
class ServerConnection {
 public:
  // Handlers run on the event loop and must not destroy the connection.
  struct Handlers {
    // The first message is the ReadyForQuery that ends the login. Asynchronous messages are
    // skipped.
    std::function<void(const postgres::BackendMessage& message)> on_message;
    // Reports a FATAL error, an invalid message or a closed socket. No handler follows.
    std::function<void(const std::string& cause)> on_failure;
  };

  // `source_host` is as for TcpSocket.
  ServerConnection(SystemEventLoop& loop, Target& target, const std::string& source_host,
                   Handlers handlers);
  ~ServerConnection();

  void send_messages(std::string_view messages);

 private:
  void send_startup_message();
  void handle_tls_answer(std::string_view bytes);
  void read_messages(std::string_view bytes);
  void dispatch_message(const postgres::BackendMessage& message);
  void continue_authentication(std::string_view body);
  void report_failure(const std::string& cause);

  Target& target_;
  Handlers handlers_;
  std::optional<scram::ClientExchange> exchange_;  // Present while the server is unverified.
  bool is_tls_answer_expected_ = false;
  bool is_authenticated_ = false;
  InputBuffer input_;
  std::optional<TcpSocket> socket_;  // Absent after a failure.
};

// Returns "<SQLSTATE> <message>".
std::string describe_error(const postgres::ErrorFields& error);

}  // namespace holdfast::bench
