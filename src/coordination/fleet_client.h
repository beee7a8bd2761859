#pragma once

#include <atomic>
#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <stdexcept>
#include <string>
#include <vector>

#include "coordination/configuration.h"
#include "coordination/etcd_client.h"
#include "fleet/directory.h"

namespace holdfast {

inline constexpr const char* kDirectoryKey = "/holdfast/directory";

// No etcd endpoint answered in time. A write may still take effect.
class EtcdUnavailableError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Gives a pair's record another name, or deletes it if `new_name` is empty.
struct RecordMove {
  std::string pair_name;
  std::string new_name;
};

// Blocking access to the fleet directory, the pairs' records and the nodes' status endpoints, for
// commands and background threads. The functions that use etcd throw EtcdUnavailableError after
// `timeout`. One thread at a time may use the client.
class FleetClient {
 public:
  static constexpr Duration kDefaultTimeout = std::chrono::seconds(10);
  static constexpr Duration kStatusTimeout = std::chrono::milliseconds(500);
  // Longer, because a node that misses it counts as stopped.
  static constexpr Duration kLivenessTimeout = std::chrono::seconds(2);

  // `node_tls_directory` has the credentials for the status endpoints, or is empty for plaintext.
  explicit FleetClient(EtcdOptions options, Duration timeout = kDefaultTimeout,
                       std::filesystem::path node_tls_directory = {});

  // Makes the current and all later calls give up within a second. May be called on any thread.
  void cancel_retries() { is_cancelled_ = true; }
  [[nodiscard]] bool is_cancelled() const { return is_cancelled_; }

  [[nodiscard]] const EtcdOptions& get_etcd_options() const { return options_; }

  // Transfers the directory only if it has changed. Never returns an older one than before. The
  // reference is valid until the next call.
  const FleetDirectory& fetch_directory();
  // Return the result of the latest fetch or update. The revision is 0 if there is no directory.
  [[nodiscard]] const FleetDirectory& get_directory() const { return directory_; }
  [[nodiscard]] std::int64_t get_directory_revision() const { return directory_revision_; }
  // Applies `change` to the current directory and stores the result, unless it is equal. Repeats
  // both if another process wrote first. `change` may throw to refuse. `record_move` is part of the
  // same etcd transaction.
  const FleetDirectory& update_directory(const std::function<void(FleetDirectory&)>& change,
                                         const std::optional<RecordMove>& record_move = {});

  // Returns nothing if the pair has no record yet.
  std::optional<VersionedConfiguration> fetch_record(const std::string& pair_name);
  // Stores `record` if the pair's record is at `expected_revision`, which is 0 if there is none.
  // Returns whether `record` is the pair's record afterwards.
  bool write_record(const std::string& pair_name, std::int64_t expected_revision,
                    const Configuration& record);

  // Asks `nodes` concurrently, until none has answered for `idle_timeout`. Returns their status
  // documents in the same order, with null for each node that does not answer under its name.
  std::vector<nlohmann::json> fetch_statuses(const std::vector<DirectoryNode>& nodes,
                                             Duration idle_timeout = kStatusTimeout);
  // Returns the names of those that answer within kLivenessTimeout.
  std::set<std::string> list_live_nodes(const std::vector<DirectoryNode>& nodes);

 private:
  StoredValue call_etcd(const std::function<std::optional<StoredValue>(Duration)>& send_request);
  StoredValue read_value(const std::string& key);
  KeyMove prepare_move(const RecordMove& move);
  void learn_directory(const StoredValue& stored);

  EtcdOptions options_;
  Duration timeout_;
  std::atomic<bool> is_cancelled_ = false;
  std::filesystem::path node_tls_directory_;
  SystemEventLoop loop_;
  Scheduler scheduler_;
  EtcdClient etcd_;
  std::optional<HttpClient> status_client_;  // Has a thread, so it is created on first use.
  FleetDirectory directory_;
  std::int64_t directory_revision_ = 0;
};

}  // namespace holdfast
