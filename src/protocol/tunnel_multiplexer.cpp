#include "protocol/tunnel_multiplexer.h"

#include <utility>

namespace holdfast {

class TunnelMultiplexer::Tunnel final : public Connection {
 public:
  Tunnel(TunnelMultiplexer& multiplexer, std::uint64_t tunnel_id)
      : multiplexer_(&multiplexer), loop_(multiplexer.loop_), tunnel_id_(tunnel_id) {
    multiplexer.tunnels_by_id_.emplace(tunnel_id, this);
  }
  Tunnel(const Tunnel&) = delete;
  Tunnel& operator=(const Tunnel&) = delete;
  ~Tunnel() override {
    if (multiplexer_ == nullptr) return;
    multiplexer_->tunnels_by_id_.erase(tunnel_id_);
    multiplexer_->carrier_.send_frame({tunnel_id_, TunnelEvent::kClose});
  }

  void set_handlers(ConnectionHandlers handlers) override {
    handlers_ = std::make_shared<const ConnectionHandlers>(std::move(handlers));
  }
  // The carrier has received a whole message before the tunnel sees it.
  void set_max_message_size(std::size_t /*size*/) override {}
  void send_message(std::string_view message) override {
    if (multiplexer_ != nullptr)
      multiplexer_->carrier_.send_frame({tunnel_id_, TunnelEvent::kMessage, message});
  }
  [[nodiscard]] std::size_t get_unsent_size() const override {
    return multiplexer_ != nullptr ? multiplexer_->carrier_.get_unsent_size() : 0;
  }
  [[nodiscard]] TimePoint get_last_receive_time() const override { return receive_time_; }

  void deliver_message(std::string_view message) {
    receive_time_ = loop_.get_time();
    std::shared_ptr(handlers_)->on_message(message);
  }

  void detach_carrier() {
    multiplexer_ = nullptr;
    closure_timer_.start_soon();
  }

 private:
  TunnelMultiplexer* multiplexer_;  // Null once the tunnel is closed.
  EventLoop& loop_;
  std::uint64_t tunnel_id_;
  TimePoint receive_time_ = loop_.get_time();
  std::shared_ptr<const ConnectionHandlers> handlers_;
  Timer closure_timer_{loop_,
                       [this] { std::shared_ptr(handlers_)->on_closed(CloseReason::kClosed); }};
};

TunnelMultiplexer::~TunnelMultiplexer() {
  for (const auto& [tunnel_id, tunnel] : tunnels_by_id_) tunnel->detach_carrier();
}

std::unique_ptr<Connection> TunnelMultiplexer::open_tunnel() {
  carrier_.send_frame({++last_tunnel_id_, TunnelEvent::kOpen});
  return std::make_unique<Tunnel>(*this, last_tunnel_id_);
}

void TunnelMultiplexer::handle_frame(const TunnelFrame& frame) {
  const auto entry = tunnels_by_id_.find(frame.tunnel_id);
  if (entry == tunnels_by_id_.end()) {
    if (frame.event == TunnelEvent::kOpen && carrier_.on_accept)
      carrier_.on_accept(std::make_unique<Tunnel>(*this, frame.tunnel_id));
  } else if (frame.event == TunnelEvent::kMessage) {
    entry->second->deliver_message(frame.message);
  } else if (frame.event == TunnelEvent::kClose) {
    entry->second->detach_carrier();
    tunnels_by_id_.erase(entry);
  }
}

}  // namespace holdfast
