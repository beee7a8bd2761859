#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/event_loop.h"

namespace holdfast {

// Datagrams on the host of a node's peer address, and the thread that exchanges them. No step of
// the write thread delays it. Destruction waits for that thread, and no handler runs afterwards.
class HeartbeatTransport {
 public:
  struct Handlers {
    // Called on the transport's thread once in each interval, with the time since the last call.
    // Returns whether to call on_alert.
    std::function<bool(HeartbeatTransport&, Duration elapsed_time)> on_interval;
    std::function<void()> on_alert;  // Called on the write thread.
  };

  virtual ~HeartbeatTransport() = default;

  [[nodiscard]] virtual std::uint16_t get_port() const = 0;

  // These two are for on_interval, and never block. A datagram may be lost.
  virtual void send_datagram(const std::string& address, std::string_view datagram) = 0;
  virtual std::optional<std::string> receive_datagram() = 0;
};

// Throws std::runtime_error if no port can be bound.
using HeartbeatTransportFactory = std::function<std::unique_ptr<HeartbeatTransport>(
    Duration interval, HeartbeatTransport::Handlers)>;

}  // namespace holdfast
