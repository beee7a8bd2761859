#include "simulation/simulated_heartbeats.h"

#include <utility>

namespace holdfast::testing {
namespace {

constexpr std::size_t kMaxQueuedDatagramCount = 200;

class SimulatedTransport final : public HeartbeatTransport {
 public:
  SimulatedTransport(SimulatedWorld& world, EventLoop& loop, std::string host, Duration interval,
                     Handlers handlers)
      : world_(world),
        loop_(loop),
        host_(std::move(host)),
        interval_(interval),
        handlers_(std::move(handlers)) {
    world_.datagrams_by_host.erase(host_);
    timer_.start_after(interval_);
  }

  [[nodiscard]] std::uint16_t get_port() const override { return 3; }

  void send_datagram(const std::string& address, std::string_view datagram) override {
    const std::string destination = address.substr(0, address.find(':'));
    auto& queue = world_.datagrams_by_host[destination];
    if (world_.drops_datagrams || queue.size() >= kMaxQueuedDatagramCount) return;
    if (const std::optional<Duration> delay =
            world_.network.draw_datagram_delay(host_, destination))
      queue.emplace(world_.clock.get_time() + *delay, datagram);
  }

  std::optional<std::string> receive_datagram() override {
    auto& queue = world_.datagrams_by_host[host_];
    if (queue.empty() || queue.begin()->first > world_.clock.get_time()) return std::nullopt;
    return std::move(queue.extract(queue.begin()).mapped());
  }

 private:
  void run_interval() {
    const TimePoint now = loop_.get_time();
    timer_.start_after(interval_);
    if (handlers_.on_interval(*this, now - std::exchange(interval_time_, now)))
      handlers_.on_alert();
  }

  SimulatedWorld& world_;
  EventLoop& loop_;
  std::string host_;
  Duration interval_;
  Handlers handlers_;
  TimePoint interval_time_ = loop_.get_time();
  Timer timer_{loop_, [this] { run_interval(); }};
};

}  // namespace

HeartbeatTransportFactory make_heartbeat_factory(SimulatedWorld& world, EventLoop& process_loop,
                                                 std::string host) {
  return [&world, &process_loop, host = std::move(host)](Duration interval,
                                                         HeartbeatTransport::Handlers handlers) {
    return std::make_unique<SimulatedTransport>(world, process_loop, host, interval,
                                                std::move(handlers));
  };
}

}  // namespace holdfast::testing
