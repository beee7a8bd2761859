#pragma once

#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "common/scheduler.h"
#include "failover/configuration_store.h"
#include "io/system_event_loop.h"
#include "node/http_client.h"

namespace holdfast {

// One key in etcd, through its v3 JSON gateway. Requests go to one endpoint until it fails, and
// then to the next, within the same timeout if any of it remains.
//
// A request continues after its caller's timeout, and its answer serves the next equal request. So
// a caller that retries makes progress even if etcd is always slower than that timeout.
class EtcdConfigurationStore final : public ConfigurationStore {
 public:
  // `endpoints` is a non-empty list of client addresses of one etcd cluster.
  EtcdConfigurationStore(SystemEventLoop& loop, Scheduler& scheduler,
                         std::vector<std::string> endpoints, const std::string& key);

  std::optional<StoredValue> read_value(Duration timeout) override;
  std::optional<StoredValue> compare_and_swap(std::int64_t expected_revision,
                                              const std::string& value, Duration timeout) override;

 private:
  // Throws a std::exception if the response is malformed.
  using ResponseParser = std::function<StoredValue(const nlohmann::json&)>;

  struct LateAnswer {
    HttpResult result;
    TimePoint expiry_time;
  };
  // Shared with the HTTP callbacks, which still run if a task is cancelled or times out.
  struct Inbox {
    Signal result_arrived;
    std::map<std::string, LateAnswer> late_answers_by_request_body;
  };

  std::optional<StoredValue> call_etcd(const std::string& path, const nlohmann::json& body,
                                       Duration timeout, const ResponseParser& parse_response);
  HttpResult wait_for_result(HttpRequest request);
  void check_raft_term(const nlohmann::json& response);

  SystemEventLoop& loop_;
  std::vector<std::string> endpoints_;
  std::string encoded_key_;
  std::size_t endpoint_index_ = 0;
  std::int64_t highest_raft_term_ = 0;
  bool is_failing_ = false;
  std::shared_ptr<Inbox> inbox_;
  HttpClient http_client_;
};

}  // namespace holdfast
