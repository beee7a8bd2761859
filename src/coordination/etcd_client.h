#pragma once

#include <condition_variable>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <stdexcept>
#include <string>
#include <vector>

#include "coordination/http_client.h"

namespace holdfast {

// How a process reaches etcd.
struct EtcdOptions {
  std::vector<std::string> endpoints;   // The client addresses of one etcd cluster; at least one.
  std::filesystem::path tls_directory;  // Empty: plaintext.
  // After this time a request goes to the next endpoint. It grows while all of them are slower.
  Duration request_timeout = std::chrono::milliseconds(500);
};

struct StoredValue {
  std::string value;
  std::int64_t revision = 0;  // 0 if the key is absent.
};

// An absent value deletes its key.
using KeyWrites = std::map<std::string, std::optional<std::string>>;

// No etcd endpoint answered in time. A write may still take effect.
class EtcdUnavailableError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

inline constexpr const char* kEtcdRangePath = "/v3/kv/range";
inline constexpr const char* kEtcdWatchPath = "/v3/watch";
inline constexpr Duration kWatchTimeout = std::chrono::seconds(10);

// A watch ignores `timeout`, and ends at its first event.
HttpRequest make_etcd_request(const std::string& endpoint, const std::string& path,
                              const nlohmann::json& body, Duration timeout);

// A blocking client of etcd's v3 JSON gateway, for one thread at a time. Requests go to one
// endpoint until it fails, and then to the next. A call tries each endpoint at least once, and
// throws EtcdUnavailableError once `retry_duration` has passed.
class EtcdClient {
 public:
  EtcdClient(EtcdOptions options, Duration retry_duration);

  StoredValue read_value(const std::string& key);
  // Like read_value, but does not transfer the value.
  std::int64_t read_revision(const std::string& key);
  // Returns the keys before `end_key` that were last written at `min_revision` or later.
  std::map<std::string, StoredValue> read_range(const std::string& first_key,
                                                const std::string& end_key,
                                                std::int64_t min_revision);
  // Returns after `timeout`, or once a watch reports that `key` has been written since the latest
  // read. That watch may continue into the next call, whose `key` must be the same.
  void watch_key(const std::string& key, Duration timeout);

  // Writes `value` if the key has the revision and the value of `expected`: an etcd that has lost
  // data reuses revisions. Returns the key's state afterwards, whether or not the comparison held.
  // `further_writes` are part of the same transaction.
  StoredValue compare_and_swap(const std::string& key, const StoredValue& expected,
                               const std::string& value, const KeyWrites& further_writes = {});

  // Sleeps for a random part of `max_delay`, which spreads the retries of many processes.
  void wait_before_retry(Duration max_delay);

  // Makes the current and all later calls throw at once. May be called on any thread.
  void cancel_calls();

 private:
  // Throws a std::exception if the response is malformed.
  using ResponseParser = std::function<StoredValue(const nlohmann::json&)>;

  StoredValue call_etcd(const std::string& path, const nlohmann::json& body,
                        const ResponseParser& parse_response);
  HttpResult send_request(const std::string& path, const nlohmann::json& body);
  HttpResult exchange_messages(HttpRequest request);
  void check_not_cancelled() const;

  EtcdOptions options_;
  Duration retry_duration_;
  Duration request_timeout_ = options_.request_timeout;
  std::size_t endpoint_index_ = 0;
  std::int64_t last_revision_ = 0;       // Of the whole store, in the latest response.
  std::set<std::string> failing_paths_;  // Writes may fail while reads succeed.

  std::mutex mutex_;  // Guards the next four values.
  bool is_watching_ = false;
  bool has_watch_event_ = false;
  bool is_cancelled_ = false;
  std::optional<HttpResult> result_;  // Of the request in progress.
  std::condition_variable state_changed_;

  HttpClient http_client_;
};

}  // namespace holdfast
