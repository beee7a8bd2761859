#pragma once

#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "io/system_event_loop.h"
#include "io/tls_context.h"

namespace holdfast {

inline constexpr const char* kStatusPath = "/status";

// Answers `GET /status` with a JSON object. HTTP runs on a separate thread, but `get_status` runs
// on `loop`, so an answer also proves that the loop makes progress. The server adds the field
// "pid".
class StatusServer {
 public:
  // Throws an exception that names `address` if it cannot be bound.
  StatusServer(SystemEventLoop& loop, const std::string& address,
               std::optional<TlsContext> tls_context, std::function<nlohmann::json()> get_status);
  ~StatusServer();

 private:
  class Implementation;
  std::shared_ptr<Implementation> implementation_;
};

}  // namespace holdfast
