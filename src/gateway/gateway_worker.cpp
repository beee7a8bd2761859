#include "gateway/gateway_worker.h"

#include <algorithm>
#include <utility>

namespace holdfast {
namespace {

constexpr Duration kShutdownTimeout = std::chrono::seconds(1);
constexpr Duration kShutdownPollInterval = std::chrono::milliseconds(5);

}  // namespace

GatewayWorker::GatewayWorker(EventLoop& loop, Network& network, Random& random,
                             const GatewayOptions& options)
    : loop_(loop),
      random_(random),
      startup_timeout_(options.startup_timeout),
      connections_(loop),
      shutdown_timer_(loop, [this] { poll_shutdown(); }) {
  for (const auto& [name, addresses] : options.pairs) {
    clients_.try_emplace(name, loop, network, random,
                         ClientOptions{.pair_name = name,
                                       .cluster_secret = options.cluster_secret,
                                       .node_addresses = addresses});
  }
}

void GatewayWorker::serve_socket(std::unique_ptr<TcpSocket> socket) {
  connections_.add_connection<StartupConnection>(std::move(socket), clients_, random_,
                                                 startup_timeout_);
}

void GatewayWorker::start_shutdown(std::function<void()> on_stopped) {
  connections_.fail_all_connections(
      {.sqlstate = sqlstate::kAdminShutdown,
       .message = "terminating connection because the gateway is shutting down"});
  on_stopped_ = std::move(on_stopped);
  shutdown_deadline_ = loop_.get_time() + kShutdownTimeout;
  shutdown_timer_.start_soon();
}

void GatewayWorker::poll_shutdown() {
  const auto is_idle = [](const auto& entry) { return entry.second.get_pending_call_count() == 0; };
  if ((get_connection_count() == 0 && std::ranges::all_of(clients_, is_idle)) ||
      loop_.get_time() >= shutdown_deadline_) {
    on_stopped_();
  } else {
    shutdown_timer_.start_after(kShutdownPollInterval);
  }
}

}  // namespace holdfast
