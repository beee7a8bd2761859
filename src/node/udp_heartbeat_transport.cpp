#include "node/udp_heartbeat_transport.h"

#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <chrono>
#include <memory>
#include <stdexcept>
#include <utility>

#include "coordination/periodic_thread.h"
#include "io/socket_address.h"

namespace holdfast {
namespace {

using boost::asio::ip::udp;

constexpr std::size_t kMaxDatagramSize = 512;

udp::endpoint parse_endpoint(const std::string& text) {
  const SocketAddress address(text);
  return {boost::asio::ip::make_address(address.get_host()), address.get_port()};
}

udp::socket open_socket(boost::asio::io_context& context, const std::string& address) try {
  udp::socket socket(context, udp::endpoint(parse_endpoint(address).address(), 0));
  socket.non_blocking(true);
  return socket;
} catch (const boost::system::system_error& error) {
  throw std::runtime_error("cannot bind a UDP port for " + address + ": " + error.code().message());
}

class UdpHeartbeatTransport final : public HeartbeatTransport {
 public:
  UdpHeartbeatTransport(SystemEventLoop& write_loop, const std::string& address, Duration interval,
                        Handlers handlers)
      : write_loop_(write_loop),
        interval_(interval),
        handlers_(std::make_shared<Handlers>(std::move(handlers))),
        socket_(open_socket(context_, address)) {}

  [[nodiscard]] std::uint16_t get_port() const override { return port_; }

  void send_datagram(const std::string& address, std::string_view datagram) override {
    boost::system::error_code error;
    socket_.send_to(boost::asio::buffer(datagram), parse_endpoint(address), 0, error);
  }

  std::optional<std::string> receive_datagram() override {
    std::array<char, kMaxDatagramSize> buffer{};
    boost::system::error_code error;
    const std::size_t size = socket_.receive(boost::asio::buffer(buffer), 0, error);
    return error ? std::nullopt : std::optional(std::string(buffer.data(), size));
  }

 private:
  Duration run_interval() {
    const auto now = std::chrono::steady_clock::now();
    if (handlers_->on_interval(
            *this, std::chrono::floor<Duration>(now - std::exchange(interval_time_, now)))) {
      write_loop_.post_callback([weak_handlers = std::weak_ptr(handlers_)] {
        if (const auto handlers = weak_handlers.lock()) handlers->on_alert();
      });
    }
    return interval_;
  }

  SystemEventLoop& write_loop_;
  Duration interval_;
  std::shared_ptr<Handlers> handlers_;
  boost::asio::io_context context_;
  udp::socket socket_;
  std::uint16_t port_ = socket_.local_endpoint().port();
  std::chrono::steady_clock::time_point interval_time_ = std::chrono::steady_clock::now();
  PeriodicThread thread_{"heartbeat", [this] { return run_interval(); }};
};

}  // namespace

HeartbeatTransportFactory make_udp_heartbeat_factory(SystemEventLoop& write_loop,
                                                     std::string peer_address) {
  return [&write_loop, address = std::move(peer_address)](Duration interval,
                                                          HeartbeatTransport::Handlers handlers) {
    return std::make_unique<UdpHeartbeatTransport>(write_loop, address, interval,
                                                   std::move(handlers));
  };
}

}  // namespace holdfast
