#include "gateway/gateway_worker.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "gateway/client_id_file.h"
#include "gateway/session_connection.h"
#include "io/tcp_acceptor.h"
#include "protocol/client_lineage.h"

namespace holdfast {
namespace {

constexpr Duration kShutdownTimeout = std::chrono::seconds(1);
constexpr Duration kPairIdleTimeout = std::chrono::seconds(10);
constexpr Duration kDrainPollInterval = std::chrono::milliseconds(20);
constexpr Duration kMaxLoginWaitTime = std::chrono::milliseconds(250);
constexpr Duration kReleasePollInterval = std::chrono::milliseconds(5);

}  // namespace

GatewayWorker::GatewayWorker(SystemEventLoop& loop, Network& network, Random& random,
                             BufferBudget& budget, CancelRegistry& cancels,
                             const GatewayOptions& options, std::size_t thread_index)
    : loop_(loop),
      network_(network),
      random_(random),
      cluster_secret_(options.cluster_secret),
      max_idle_pair_count_(options.max_idle_pair_count),
      client_ids_(options.client_ids),
      thread_count_(options.thread_count),
      startup_options_{.timeout = options.startup_timeout,
                       .tls_context = load_tls_context(options.application_tls_directory,
                                                       TlsPurpose::kAcceptApplications),
                       .is_tls_required = !SocketAddress(options.listen_address).is_loopback()},
      targets_{loop, cancels},
      connections_(loop, budget) {
  if (const SharedGatewayState* state = options.shared_state)
    first_client_id_ =
        make_lineage_client_id(state->client_lineage, state->start_count, thread_index);
}

std::optional<ClientId> GatewayWorker::allocate_client_id(PairId pair_id) {
  if (!first_client_id_) return std::nullopt;
  const std::uint64_t first_id = to_integer(*first_client_id_);
  return make_lineage_client_id(first_id, first_id >> kClientGenerationShift,
                                first_id + thread_count_ * client_counts_[pair_id]++);
}

void GatewayWorker::update_pairs(const PairRoutes& pairs) {
  for (const auto& [name, route] : pairs) {
    const ClientOptions options{
        .pair_name = name,
        .pair_id = route.pair_id,
        .cluster_secret = cluster_secret_,
        .idle_timeout = targets_.pairs.size() < max_idle_pair_count_
                            ? std::nullopt
                            : std::optional(kPairIdleTimeout),
        .reassembly_budget = &connections_.get_budget().get_reassembly_budget(),
        .ended_client_ids = client_ids_ != nullptr ? client_ids_->list_ended_clients(route.pair_id)
                                                   : std::vector<ClientId>{},
        .client_id =
            targets_.pairs.contains(name) ? std::nullopt : allocate_client_id(route.pair_id),
        .record_closure = std::bind_front(&ClosureLog::add_entry, &closure_log_, route.pair_id)};
    const auto [entry, is_new] =
        targets_.pairs.try_emplace(name, loop_, network_, random_, options);
    PairClient& client = entry->second;
    if (is_new && client_ids_ != nullptr)
      client_ids_->add_client(route.pair_id, client.get_client_id());
    client.set_cancel_handler([this](const CancelNotice& notice) {
      return targets_.cancels.handle_notice(notice, loop_);
    });
    client.set_node_addresses(route.addresses);
  }
}

void GatewayWorker::remove_pair(const std::string& name) {
  const auto entry = targets_.pairs.find(name);
  if (entry == targets_.pairs.end()) return;
  connections_.fail_connections_if(
      {sqlstate::kAdminShutdown,
       fmt::format("terminating connection because pair \"{}\" was deleted or renamed", name)},
      [&](const ApplicationConnection& connection) {
        return connection.uses_client(entry->second);
      });
  std::erase_if(targets_.databases, [&](const auto& database) {
    return database.second.has_active_pair(entry->second);
  });
  for (auto& [database_name, database] : targets_.databases) database.forget_pair(entry->second);
  targets_.pairs.erase(entry);
}

void GatewayWorker::add_databases(const DatabaseRoutes& databases) {
  for (const auto& [name, route] : databases) {
    std::vector<DatabasePair> pairs;
    for (const auto& [pair_name, state] : route)
      pairs.push_back({pair_name.empty() ? nullptr : &targets_.pairs.at(pair_name), state});
    targets_.databases.try_emplace(name, loop_, pairs).first->second.update_pairs(pairs);
    pairs.front().client->stay_connected();  // It relays the cancels of other gateways.
  }
}

void GatewayWorker::leave_drained_pairs(const DatabaseRoutes& databases) {
  for (const auto& [name, route] : databases) {
    const auto entry = targets_.databases.find(name);
    for (std::size_t index = 0; entry != targets_.databases.end() && index < route.size();
         ++index) {
      if (route[index].state == PairState::kRemoved)
        entry->second.remove_pair(static_cast<PairIndex>(index));
    }
  }
}

void GatewayWorker::serve_socket(std::unique_ptr<TcpSocket> socket) {
  ++accepted_count_;
  connections_.add_connection<StartupConnection>(std::move(socket), targets_, random_,
                                                 startup_options_);
}

PairClient* GatewayWorker::find_client(PairId pair_id) {
  for (auto& [name, client] : targets_.pairs) {
    if (client.get_pair_id() == pair_id) return &client;
  }
  return nullptr;
}

void GatewayWorker::start_journals(JournalContext& context, const InheritedConnections& inherited) {
  connections_.set_journal_context(context);
  closure_log_.set_thread_state(&context.thread);
  for (const SavedSession& session : inherited.lost_sessions) {
    if (PairClient* client = find_client(session.pair_id))
      client->close_session(session.handle.token);
  }
  for (const int number : inherited.descriptors) {
    FileDescriptor descriptor(number);
    auto journal = std::make_unique<ConnectionJournal>(context, number);
    if (PairClient* client = find_client(journal->get_checkpoint().session.pair_id))
      SessionConnection::resume_connection(connections_, std::move(descriptor), std::move(journal),
                                           *client, targets_);
  }
}

void GatewayWorker::adopt_connection(FileDescriptor descriptor, const ConnectionImage& image) {
  PairClient* client = find_client(image.session.pair_id);
  if (auto socket = adopt_accepted_socket(loop_, std::move(descriptor));
      socket && client != nullptr)
    SessionConnection::adopt_connection(connections_, std::move(socket), image, *client, targets_);
}

void GatewayWorker::start_release(int handover_channel,
                                  std::function<void(std::vector<FileDescriptor>)> on_released) {
  handover_channel_ = handover_channel;
  on_released_ = std::move(on_released);
  release_deadline_ = loop_.get_time() + kMaxLoginWaitTime;
  poll_release();
}

void GatewayWorker::poll_release() {
  if (connections_.has_logins() && loop_.get_time() < release_deadline_)
    return release_timer_.start_after(kReleasePollInterval);
  closure_log_.set_thread_state(nullptr);
  on_released_(connections_.release_connections());
  connections_.set_handover_channel(handover_channel_);
}

void GatewayWorker::start_drain(Duration drain_timeout, std::function<void()> on_drained) {
  on_drained_ = std::move(on_drained);
  earlier_deadline_ = loop_.get_time() + drain_timeout;
  drain_timer_.start_soon();
}

void GatewayWorker::start_shutdown(Duration drain_timeout, std::function<void()> on_stopped) {
  on_stopped_ = std::move(on_stopped);
  keeps_handovers_ = false;
  drain_deadline_ = std::min(drain_deadline_, loop_.get_time() + drain_timeout);
  drain_timer_.start_soon();
}

void GatewayWorker::start_shutdown_after_upgrade(Duration drain_timeout,
                                                 std::function<void()> on_stopped) {
  start_shutdown(drain_timeout, std::move(on_stopped));
  keeps_handovers_ = true;
}

WorkerStatus GatewayWorker::get_status() const {
  WorkerStatus status{.is_accepting = connections_.get_drain_scope() == DrainScope::kNone,
                      .connection_count = get_connection_count(),
                      .accepted_count = accepted_count_};
  for (const auto& [name, client] : targets_.pairs) {
    status.reachable_pairs[name] =
        client.is_disconnected() || client.get_primary_status().state == ServingState::kServing;
  }
  return status;
}

// Fails the connections that may not outlast drain_timeout. Returns false if others remain.
bool GatewayWorker::expire_connections() {
  keeps_handovers_ = keeps_handovers_ && has_successor(handover_channel_);
  bool has_handovers = false;
  connections_.fail_connections_if(make_shutdown_error(), [&](const auto& connection) {
    const bool is_kept = keeps_handovers_ && connection.awaits_handover();
    has_handovers |= is_kept;
    return !is_kept && !connection.is_closing();
  });
  return !has_handovers;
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

  if (!shutdown_deadline_ && (now >= drain_deadline_ || get_connection_count() == 0) &&
      expire_connections()) {
    shutdown_deadline_ = now + kShutdownTimeout;
  }
  const auto is_idle = [](const auto& entry) { return entry.second.get_pending_call_count() == 0; };
  bool has_notifications = false;
  for (auto& [name, database] : targets_.databases)
    has_notifications |= !database.close_idle_sessions();
  if ((get_connection_count() == 0 && !has_notifications &&
       std::ranges::all_of(targets_.pairs, is_idle)) ||
      (shutdown_deadline_ && now >= *shutdown_deadline_)) {
    drain_timer_.cancel();
    on_stopped_();
  }
}

}  // namespace holdfast
