#pragma once

#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "io/system_event_loop.h"
#include "io/tls_context.h"

namespace holdfast {

inline constexpr const char* kStatusPath = "/status";

struct StatusHandlers {
  // Runs on the event loop. The result is an object with the Boolean field "ready".
  std::function<nlohmann::json()> get_status;
  // Runs on the server's thread.
  std::function<std::string(const nlohmann::json& status)> format_metrics;
};

// Answers GET for /status, /metrics, /health and /ready. HTTP runs on a separate thread, but every
// answer derives from a call to `get_status`, and so also proves that `loop` makes progress. The
// server adds the process id and the versions to that document.
class StatusServer {
 public:
  // Throws an exception that names `address` if it cannot be bound.
  StatusServer(SystemEventLoop& loop, const std::string& address,
               std::optional<TlsContext> tls_context, StatusHandlers handlers);
  ~StatusServer();

 private:
  class Implementation;
  std::shared_ptr<Implementation> implementation_;
};

}  // namespace holdfast
