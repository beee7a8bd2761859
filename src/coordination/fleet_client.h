#pragma once

#include <chrono>
#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "coordination/etcd_client.h"
#include "fleet/directory.h"

namespace holdfast {

inline constexpr const char* kDirectoryKey = "/holdfast/fleet";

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

  // Transfers the directory only if it may have changed. After a restore of etcd, the result is
  // older than earlier ones. The reference is valid until the next call.
  const FleetDirectory& fetch_directory();
  // Returns the result of the latest fetch or update.
  [[nodiscard]] const FleetDirectory& get_directory() const { return directory_; }

  // Applies `change` to the current directory and stores the result, unless it is equal. Repeats
  // both if another process wrote first. `change` may throw to refuse.
  const FleetDirectory& update_directory(const std::function<void(FleetDirectory&)>& change);

  // Asks `nodes` concurrently, until none has answered for `idle_timeout`. Returns their status
  // documents in the same order, with null for each node that does not answer under its name.
  std::vector<nlohmann::json> fetch_statuses(const std::vector<DirectoryNode>& nodes,
                                             Duration idle_timeout = kStatusTimeout);
  // Returns the names of those that answer within kLivenessTimeout.
  std::set<std::string> list_live_nodes(const std::vector<DirectoryNode>& nodes);

 private:
  void set_directory(StoredValue stored);

  EtcdClient etcd_;
  std::filesystem::path node_tls_directory_;
  std::optional<HttpClient> status_client_;  // Has a thread, so it is created on first use.
  StoredValue stored_directory_;
  FleetDirectory directory_;
  std::optional<std::chrono::steady_clock::time_point> transfer_time_;  // Of stored_directory_.
};

}  // namespace holdfast
