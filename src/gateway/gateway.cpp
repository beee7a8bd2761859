#include "gateway/gateway.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <deque>
#include <optional>
#include <stdexcept>
#include <thread>

#include "gateway/gateway_worker.h"
#include "io/socket_address.h"
#include "io/system_event_loop.h"
#include "io/system_random.h"
#include "io/tcp_acceptor.h"
#include "io/tcp_network.h"
#include "io/termination_signals.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxThreadCount = 256;

void check_options(const GatewayOptions& options) {
  if (!SocketAddress(options.listen_address).is_loopback()) {
    throw std::invalid_argument(
        fmt::format("listen address {} is not a loopback address: the gateway has no TLS, so it "
                    "must run on the application's host",
                    options.listen_address));
  }
  if (options.thread_count < 1 || options.thread_count > kMaxThreadCount) {
    throw std::invalid_argument(fmt::format("thread count is {}, but must be between 1 and {}",
                                            options.thread_count, kMaxThreadCount));
  }
  if (options.cluster_secret.empty()) throw std::invalid_argument("the cluster secret is empty");
  if (options.pairs.empty()) throw std::invalid_argument("the gateway needs at least one pair");
  for (const auto& [name, addresses] : options.pairs) {
    if (addresses.empty()) {
      throw std::invalid_argument(fmt::format("pair \"{}\" has no node address", name));
    }
    for (const std::string& address : addresses) static_cast<void>(SocketAddress(address));
  }
}

// Listens from construction on. Destruction shuts the worker down and joins its thread.
class GatewayThread {
 public:
  explicit GatewayThread(const GatewayOptions& options)
      : network_(loop_),
        worker_(loop_, network_, random_, options),
        acceptor_(std::in_place, loop_, options.listen_address, PortSharing::kShared,
                  [this](auto socket) { worker_.serve_socket(std::move(socket)); }),
        thread_([this] { loop_.run_until_stopped(); }) {}

  ~GatewayThread() { request_shutdown(); }

  void request_shutdown() {
    loop_.post_callback([this] {
      if (!acceptor_) return;
      acceptor_.reset();
      worker_.start_shutdown([this] { loop_.request_stop(); });
    });
  }

 private:
  SystemEventLoop loop_;
  TcpNetwork network_;
  SystemRandom random_;
  GatewayWorker worker_;
  std::optional<TcpAcceptor> acceptor_;
  std::jthread thread_;
};

}  // namespace

void run_gateway(const GatewayOptions& options, const std::function<void()>& on_listening) {
  check_options(options);
  SystemEventLoop signal_loop;
  const TerminationSignals signals(signal_loop, [&] { signal_loop.request_stop(); });
  std::deque<GatewayThread> threads;
  while (threads.size() < options.thread_count) threads.emplace_back(options);
  spdlog::info("gateway listens on {} with {} threads for {} pairs", options.listen_address,
               options.thread_count, options.pairs.size());
  if (on_listening) on_listening();

  signal_loop.run_until_stopped();
  spdlog::info("gateway is shutting down");
  for (GatewayThread& thread : threads) thread.request_shutdown();
}

}  // namespace holdfast
