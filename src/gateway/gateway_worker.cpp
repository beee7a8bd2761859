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
      network_(network),
      random_(random),
      cluster_secret_(options.cluster_secret),
      startup_options_{.timeout = options.startup_timeout,
                       .tls_context = load_tls_context(options.application_tls_directory,
                                                       TlsPurpose::kAcceptApplications),
                       .is_tls_required = !SocketAddress(options.listen_address).is_loopback()},
      connections_(loop),
      shutdown_timer_(loop, [this] { poll_shutdown(); }) {}

void GatewayWorker::update_pairs(const PairAddresses& pairs) {
  for (const auto& [name, addresses] : pairs) {
    const ClientOptions options{.pair_name = name, .cluster_secret = cluster_secret_};
    PairClient& client =
        clients_.try_emplace(name, loop_, network_, random_, options).first->second;
    client.set_node_addresses(addresses);
  }
}

void GatewayWorker::serve_socket(std::unique_ptr<TcpSocket> socket) {
  ++accepted_count_;
  connections_.add_connection<StartupConnection>(std::move(socket), clients_, random_,
                                                 startup_options_);
}

void GatewayWorker::start_shutdown(Duration drain_timeout, std::function<void()> on_stopped) {
  connections_.start_draining(
      {.sqlstate = sqlstate::kAdminShutdown,
       .message = "terminating connection because the gateway is shutting down"});
  on_stopped_ = std::move(on_stopped);
  drain_deadline_ = std::min(drain_deadline_, loop_.get_time() + drain_timeout);
  shutdown_timer_.start_soon();
}

WorkerStatus GatewayWorker::get_status() const {
  WorkerStatus status{.is_accepting = !connections_.get_drain_error(),
                      .connection_count = get_connection_count(),
                      .accepted_count = accepted_count_};
  for (const auto& [name, client] : clients_) {
    status.reachable_pairs[name] = client.get_primary_status().state == ServingState::kServing;
  }
  return status;
}

void GatewayWorker::poll_shutdown() {
  const TimePoint now = loop_.get_time();
  if (!shutdown_deadline_ && (now >= drain_deadline_ || get_connection_count() == 0)) {
    connections_.fail_all_connections(*connections_.get_drain_error());
    shutdown_deadline_ = now + kShutdownTimeout;
  }
  const auto is_idle = [](const auto& entry) { return entry.second.get_pending_call_count() == 0; };
  if ((get_connection_count() == 0 && std::ranges::all_of(clients_, is_idle)) ||
      (shutdown_deadline_ && now >= *shutdown_deadline_)) {
    on_stopped_();
  } else {
    shutdown_timer_.start_after(kShutdownPollInterval);
  }
}

}  // namespace holdfast
