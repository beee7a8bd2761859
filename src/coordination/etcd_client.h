#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <set>
#include <string>
#include <vector>

#include "common/scheduler.h"
#include "coordination/configuration_store.h"
#include "coordination/http_client.h"
#include "io/system_event_loop.h"

namespace holdfast {

// How a process reaches etcd.
struct EtcdOptions {
  std::vector<std::string> endpoints;   // The client addresses of one etcd cluster; at least one.
  std::filesystem::path tls_directory;  // Empty: plaintext.
};

// Deletes `source_key`, and stores its value under `target_key` unless that is empty.
struct KeyMove {
  std::string source_key;
  StoredValue source;      // The move happens only at this revision.
  std::string target_key;  // The move happens only if it is absent.
};

// A key that must have `revision` for a write of another key to take effect.
struct KeyGuard {
  std::string key;
  std::int64_t revision = 0;
};

// Parses etcd's answer to a read of one key. Throws a std::exception if it is malformed.
StoredValue parse_range_response(const nlohmann::json& response);

// A client of etcd's v3 JSON gateway. Requests go to one endpoint until it fails, and then to the
// next, within the same timeout if any of it remains.
//
// A request continues after its caller's timeout, and its answer serves the next equal request. So
// a caller that retries makes progress even if etcd is always slower than that timeout.
class EtcdClient {
 public:
  EtcdClient(SystemEventLoop& loop, Scheduler& scheduler, EtcdOptions options);

  // These have the contracts of ConfigurationStore.
  std::optional<StoredValue> read_value(const std::string& key, Duration timeout);
  std::optional<StoredValue> compare_and_swap(const std::string& key, const StoredValue& expected,
                                              const std::string& value, Duration timeout,
                                              const std::optional<KeyGuard>& guard = std::nullopt);
  // Like compare_and_swap, but makes both the swap and `move`, or neither.
  std::optional<StoredValue> swap_and_move(const std::string& key, const StoredValue& expected,
                                           const std::string& value,
                                           const std::optional<KeyMove>& move, Duration timeout);
  // Like read_value, but the member answers from its own store, even without a leader.
  std::optional<StoredValue> read_local_value(const std::string& key, Duration timeout);
  // Like read_value, but leaves the value empty.
  std::optional<StoredValue> read_revision(const std::string& key, Duration timeout);

  // Returns why the last failed request failed.
  [[nodiscard]] const std::string& get_last_error() const { return last_error_; }

 private:
  // Throws a std::exception if the response is malformed.
  using ResponseParser = std::function<StoredValue(const nlohmann::json&)>;

  struct LateAnswer {
    HttpResult result;
    std::size_t endpoint_index;
    TimePoint expiry_time;
  };
  struct PendingRequests {
    int count = 0;
    TimePoint last_send_time;
    // The results of the tasks that sent no request of their own. The next answer fills them.
    std::vector<std::weak_ptr<std::optional<HttpResult>>> throttled_results;
  };
  // Shared with the HTTP callbacks, which still run if a task is cancelled or times out.
  struct Inbox {
    Signal result_arrived;
    std::map<std::string, PendingRequests> pending_by_endpoint_and_body;
    std::map<std::string, LateAnswer> late_answers_by_request_body;
  };

  // `transaction` writes `value` under one key, and reads that key if it fails.
  std::optional<StoredValue> run_swap(const nlohmann::json& transaction, const std::string& value,
                                      Duration timeout);
  std::optional<StoredValue> call_etcd(const std::string& path, const nlohmann::json& body,
                                       Duration timeout, const ResponseParser& parse_response);
  // `request` is for the current endpoint. If another one answers late, it becomes the current one.
  HttpResult wait_for_result(HttpRequest request);
  void check_raft_term(const nlohmann::json& response);

  SystemEventLoop& loop_;
  std::vector<std::string> endpoints_;
  std::size_t endpoint_index_ = 0;
  std::int64_t highest_raft_term_ = 0;
  std::set<std::string> failing_paths_;  // Writes may fail while reads succeed.
  std::string last_error_;
  std::shared_ptr<Inbox> inbox_;
  HttpClient http_client_;
};

}  // namespace holdfast
