#pragma once

#include <absl/functional/function_ref.h>

#include <future>

#include "client/client_session.h"
#include "common/credential_ring.h"
#include "io/system_event_loop.h"
#include "subscriber/publisher_connection.h"

namespace holdfast::subscriber {

// How a worker logs in to its own node.
struct LocalLogin {
  SystemEventLoop& loop;  // That of `client`, on another thread.
  PairClient& client;
  std::string user;
  SecretRing password;
  StartupParameters parameters;
};

// A session for a thread that blocks, until `is_cancelled` is set at the latest. The functions
// throw the session's errors as SqlException.
class LocalSession {
 public:
  LocalSession(const LocalLogin& login, const std::atomic<bool>& is_cancelled);

  // Precondition: !has_request().
  void send_request(std::string payload);
  [[nodiscard]] bool has_request() const { return reply_.valid(); }
  // Calls `on_delay` about ten times a second. Returns the rows of the reply.
  TextRows wait_for_reply(absl::FunctionRef<void()> on_delay = [] {});
  TextRows run_query(std::string_view text);

 private:
  class Relay;

  SystemEventLoop& loop_;
  const std::atomic<bool>& is_cancelled_;
  std::shared_ptr<Relay> relay_;  // Used and destroyed on the thread of `loop_`.
  std::future<std::string> reply_;
};

}  // namespace holdfast::subscriber
