#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>

#include "common/network.h"
#include "protocol/session_envelopes.h"

namespace holdfast {

// Carries connections, called tunnels, in the TunnelFrames of another connection. Only one end may
// open them. Destruction closes every tunnel, whose on_closed runs in the next loop iteration.
class TunnelMultiplexer {
 public:
  struct Carrier {
    std::function<void(const TunnelFrame& frame)> send_frame;
    std::function<std::size_t()> get_unsent_size;
    // Empty at the end that opens the tunnels.
    std::function<void(std::unique_ptr<Connection> tunnel)> on_accept;
  };

  TunnelMultiplexer(EventLoop& loop, Carrier carrier) : loop_(loop), carrier_(std::move(carrier)) {}
  TunnelMultiplexer(const TunnelMultiplexer&) = delete;
  TunnelMultiplexer& operator=(const TunnelMultiplexer&) = delete;
  ~TunnelMultiplexer();

  [[nodiscard]] std::unique_ptr<Connection> open_tunnel();
  // Ignores a frame for a closed tunnel. The tunnel's handlers may destroy this object.
  void handle_frame(const TunnelFrame& frame);
  [[nodiscard]] std::size_t get_tunnel_count() const { return tunnels_by_id_.size(); }

 private:
  class Tunnel;

  EventLoop& loop_;
  Carrier carrier_;
  std::uint64_t last_tunnel_id_ = 0;
  std::map<std::uint64_t, Tunnel*> tunnels_by_id_;
};

}  // namespace holdfast
