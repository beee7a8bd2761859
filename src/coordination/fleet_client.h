#pragma once

#include <chrono>
#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "coordination/directory_store.h"

namespace holdfast {

// Blocking access to the fleet directory and the nodes' status endpoints, for commands and
// background threads. The functions that use etcd throw EtcdUnavailableError after `timeout`. One
// thread at a time may use the client.
class FleetClient {
 public:
  static constexpr Duration kDefaultTimeout = std::chrono::seconds(10);
  static constexpr Duration kStatusTimeout = std::chrono::milliseconds(500);
  // Longer, because a node that misses it counts as stopped.
  static constexpr Duration kLivenessTimeout = std::chrono::seconds(2);

  // `node_tls_directory` has the credentials for the status endpoints, or is empty for plaintext.
  explicit FleetClient(EtcdOptions options, Duration timeout = kDefaultTimeout,
                       std::filesystem::path node_tls_directory = {});

  EtcdClient& get_etcd() { return etcd_; }

  // Transfers only the entries that have changed. After a restore of etcd, the result is
  // older than earlier ones. The reference is valid until the next call.
  const FleetDirectory& fetch_directory() { return store_.fetch_directory(); }
  // Returns the result of the latest fetch or update.
  [[nodiscard]] const FleetDirectory& get_directory() const { return store_.get_directory(); }

  // Applies `change` to the current directory and stores the result, unless it is equal. Repeats
  // both if another process wrote first. `change` may throw to refuse.
  const FleetDirectory& update_directory(const std::function<void(FleetDirectory&)>& change) {
    return store_.update_directory(change);
  }

  // Asks `nodes` concurrently, until none has answered for `idle_timeout`. Returns their status
  // documents in the same order, with null for each node that does not answer under its name.
  std::vector<nlohmann::json> fetch_statuses(const std::vector<DirectoryNode>& nodes,
                                             Duration idle_timeout = kStatusTimeout);
  // Returns the names of those that answer within kLivenessTimeout.
  std::set<std::string> list_live_nodes(const std::vector<DirectoryNode>& nodes);

 private:
  EtcdClient etcd_;
  std::filesystem::path node_tls_directory_;
  std::optional<HttpClient> status_client_;  // Has a thread, so it is created on first use.
  DirectoryStore store_{etcd_};
};

}  // namespace holdfast
