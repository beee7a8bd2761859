#include "gateway/gateway_worker.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace holdfast {
namespace {

constexpr Duration kShutdownTimeout = std::chrono::seconds(1);
constexpr Duration kDrainPollInterval = std::chrono::milliseconds(20);

}  // namespace

GatewayWorker::GatewayWorker(SystemEventLoop& loop, Network& network, Random& random,
                             BufferBudget& budget, const GatewayOptions& options)
    : loop_(loop),
      network_(network),
      random_(random),
      cluster_secret_(options.cluster_secret),
      startup_options_{.timeout = options.startup_timeout,
                       .tls_context = load_tls_context(options.application_tls_directory,
                                                       TlsPurpose::kAcceptApplications),
                       .is_tls_required = !SocketAddress(options.listen_address).is_loopback()},
      connections_(loop, budget) {}

void GatewayWorker::update_pairs(const PairRoutes& pairs) {
  for (const auto& [name, route] : pairs) {
    const ClientOptions options{
        .pair_name = name,
        .pair_id = route.pair_id,
        .cluster_secret = cluster_secret_,
        .reassembly_budget = &connections_.get_budget().get_reassembly_budget()};
    PairClient& client =
        clients_.try_emplace(name, loop_, network_, random_, options).first->second;
    client.set_node_addresses(route.addresses);
  }
}

void GatewayWorker::remove_pair(const std::string& name) {
  const auto entry = clients_.find(name);
  if (entry == clients_.end()) return;
  connections_.fail_connections_if(
      {sqlstate::kAdminShutdown,
       fmt::format("terminating connection because pair \"{}\" was deleted or renamed", name)},
      [&](const ApplicationConnection& connection) {
        return connection.uses_client(entry->second);
      });
  clients_.erase(entry);
}

void GatewayWorker::serve_socket(std::unique_ptr<TcpSocket> socket) {
  ++accepted_count_;
  connections_.add_connection<StartupConnection>(std::move(socket), clients_, random_,
                                                 startup_options_);
}

void GatewayWorker::start_drain(Duration drain_timeout, std::function<void()> on_drained) {
  on_drained_ = std::move(on_drained);
  earlier_deadline_ = loop_.get_time() + drain_timeout;
  drain_timer_.start_soon();
}

void GatewayWorker::start_shutdown(Duration drain_timeout, std::function<void()> on_stopped) {
  on_stopped_ = std::move(on_stopped);
  drain_deadline_ = std::min(drain_deadline_, loop_.get_time() + drain_timeout);
  drain_timer_.start_soon();
}

WorkerStatus GatewayWorker::get_status() const {
  WorkerStatus status{.is_accepting = connections_.get_drain_scope() == DrainScope::kNone,
                      .connection_count = get_connection_count(),
                      .accepted_count = accepted_count_};
  for (const auto& [name, client] : clients_) {
    status.reachable_pairs[name] = client.get_primary_status().state == ServingState::kServing;
  }
  return status;
}

void GatewayWorker::poll_drain() {
  drain_timer_.start_after(kDrainPollInterval);
  const TimePoint now = loop_.get_time();
  connections_.drain_connections(on_stopped_ ? DrainScope::kAllConnections
                                             : DrainScope::kEarlierConnections);
  if (now >= earlier_deadline_) {
    connections_.fail_connections_if(
        make_shutdown_error(), [](const auto& connection) { return connection.precedes_drain(); });
  }
  if (on_drained_ && !connections_.has_earlier_connections()) std::exchange(on_drained_, {})();
  if (!on_stopped_) return;

  if (!shutdown_deadline_ && (now >= drain_deadline_ || get_connection_count() == 0)) {
    connections_.fail_connections_if(make_shutdown_error(), [](const auto&) { return true; });
    shutdown_deadline_ = now + kShutdownTimeout;
  }
  const auto is_idle = [](const auto& entry) { return entry.second.get_pending_call_count() == 0; };
  if ((get_connection_count() == 0 && std::ranges::all_of(clients_, is_idle)) ||
      (shutdown_deadline_ && now >= *shutdown_deadline_)) {
    drain_timer_.cancel();
    on_stopped_();
  }
}

}  // namespace holdfast
