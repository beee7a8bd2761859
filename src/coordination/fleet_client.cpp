#include "coordination/fleet_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "coordination/etcd_configuration_store.h"
#include "coordination/status_server.h"
#include "io/system_random.h"

namespace holdfast {
namespace {

using std::chrono::milliseconds;

// After this time, the request is repeated at the next endpoint.
constexpr Duration kAttemptTimeout = milliseconds(500);
constexpr Duration kRetryDelay = milliseconds(50);
constexpr Duration kMaxConflictDelay = std::chrono::seconds(10);

}  // namespace

FleetClient::FleetClient(EtcdOptions options, Duration timeout,
                         std::filesystem::path node_tls_directory)
    : options_(std::move(options)),
      timeout_(timeout),
      node_tls_directory_(std::move(node_tls_directory)),
      scheduler_(loop_, [](const std::exception_ptr& failure) { std::rethrow_exception(failure); }),
      etcd_(loop_, scheduler_, options_) {}

const FleetDirectory& FleetClient::fetch_directory() {
  const auto read_revision = [&](Duration timeout) {
    return etcd_.read_revision(kDirectoryKey, timeout);
  };
  if (call_etcd(read_revision).revision > directory_revision_) {
    learn_directory(read_value(kDirectoryKey));
  }
  return directory_;
}

const FleetDirectory& FleetClient::update_directory(
    const std::function<void(FleetDirectory&)>& change,
    const std::optional<RecordMove>& record_move) {
  for (Duration max_delay = kRetryDelay;; max_delay = std::min(4 * max_delay, kMaxConflictDelay)) {
    FleetDirectory changed_directory = fetch_directory();
    change(changed_directory);
    if (changed_directory == directory_) return directory_;
    const std::string value = format_directory(changed_directory);
    const auto move = record_move ? std::optional(prepare_move(*record_move)) : std::nullopt;
    const StoredValue stored = call_etcd([&](Duration timeout) {
      return etcd_.swap_and_move(kDirectoryKey, {.revision = directory_revision_}, value, move,
                                 timeout);
    });
    if (stored.revision < directory_revision_) {
      throw std::runtime_error(
          fmt::format("the revision of the fleet directory decreased from {} to {}; if etcd was "
                      "restored or replaced, restart this process",
                      directory_revision_, stored.revision));
    }
    learn_directory(stored);
    if (stored.value == value) return directory_;
    // The jitter spreads the writes of nodes that start together.
    const TimePoint retry_time =
        loop_.get_time() +
        Duration(SystemRandom().generate_value<std::uint32_t>() % max_delay.count());
    while (loop_.get_time() < retry_time) {
      if (is_cancelled_)
        throw EtcdUnavailableError("the update of the fleet directory was cancelled");
      std::this_thread::sleep_for(kRetryDelay);
    }
  }
}

std::optional<VersionedConfiguration> FleetClient::fetch_record(const std::string& pair_name) {
  const StoredValue stored = read_value(make_record_key(pair_name));
  if (stored.revision == 0) return std::nullopt;
  return VersionedConfiguration{parse_configuration(stored.value), stored.revision};
}

bool FleetClient::write_record(const std::string& pair_name, std::int64_t expected_revision,
                               const Configuration& record) {
  const std::string value = format_configuration(record);
  const StoredValue stored = call_etcd([&](Duration timeout) {
    return etcd_.compare_and_swap(make_record_key(pair_name), {.revision = expected_revision},
                                  value, timeout);
  });
  return stored.value == value;
}

std::vector<nlohmann::json> FleetClient::fetch_statuses(const std::vector<DirectoryNode>& nodes,
                                                        Duration idle_timeout) {
  if (!status_client_) {
    status_client_.emplace(load_tls_context(node_tls_directory_, TlsPurpose::kConnectToNode));
  }
  std::vector<std::string> addresses;
  addresses.reserve(nodes.size());
  for (const DirectoryNode& node : nodes) addresses.push_back(node.status_address);
  const std::vector<HttpResult> results =
      status_client_->fetch_from_all(addresses, kStatusPath, idle_timeout);
  std::vector<nlohmann::json> statuses(nodes.size());
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    auto status = nlohmann::json::parse(results[index].body, nullptr, /*allow_exceptions=*/false);
    if (status.is_object() && status["name"] == nodes[index].name) {
      statuses[index] = std::move(status);
    }
  }
  return statuses;
}

std::set<std::string> FleetClient::list_live_nodes(const std::vector<DirectoryNode>& nodes) {
  std::set<std::string> names;
  for (const nlohmann::json& status : fetch_statuses(nodes, kLivenessTimeout)) {
    if (!status.is_null()) names.insert(status.at("name").get<std::string>());
  }
  return names;
}

StoredValue FleetClient::call_etcd(
    const std::function<std::optional<StoredValue>(Duration)>& send_request) {
  const TimePoint deadline = loop_.get_time() + timeout_;
  std::optional<StoredValue> answer;
  Duration delay = kRetryDelay;
  const Task task = scheduler_.start_task([&] {
    for (answer = send_request(kAttemptTimeout);
         !answer && !is_cancelled_ && loop_.get_time() < deadline;
         answer = send_request(kAttemptTimeout)) {
      scheduler_.sleep_for(delay);
      delay = std::min(2 * delay, kAttemptTimeout);
    }
    loop_.request_stop();
  });
  loop_.run_until_stopped();
  if (!answer) {
    throw EtcdUnavailableError(fmt::format(
        "etcd at {} did not answer within {} ms: {}", fmt::join(options_.endpoints, ", "),
        std::chrono::duration_cast<milliseconds>(timeout_).count(), etcd_.get_last_error()));
  }
  return std::move(*answer);
}

StoredValue FleetClient::read_value(const std::string& key) {
  return call_etcd([&](Duration timeout) { return etcd_.read_value(key, timeout); });
}

KeyMove FleetClient::prepare_move(const RecordMove& move) {
  const std::string source_key = make_record_key(move.pair_name);
  const std::string target_key = move.new_name.empty() ? "" : make_record_key(move.new_name);
  if (!target_key.empty() && read_value(target_key).revision != 0) {
    throw std::runtime_error(
        fmt::format("etcd already has the record {}; choose another name", target_key));
  }
  return {source_key, read_value(source_key), target_key};
}

void FleetClient::learn_directory(const StoredValue& stored) {
  if (stored.revision <= directory_revision_) return;
  directory_ = parse_directory(stored.value);
  directory_revision_ = stored.revision;
}

}  // namespace holdfast
