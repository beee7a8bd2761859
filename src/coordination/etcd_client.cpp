#include "coordination/etcd_client.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "common/check.h"
#include "io/host_names.h"
#include "io/system_random.h"

namespace holdfast {
namespace {

using nlohmann::json;
using Clock = std::chrono::steady_clock;

constexpr Duration kMinRetryDelay = std::chrono::milliseconds(50);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(1);
// Each repetition of a request opens a connection. With a fixed timeout, the TLS handshakes of many
// nodes would keep an overloaded member from recovering.
constexpr Duration kMaxGrownTimeout = std::chrono::seconds(8);

void check_result(const HttpResult& result) {
  constexpr unsigned kNotFoundStatus = 404;
  if (result.status_code == kNotFoundStatus) {
    // That is the default of etcd 3.4 with --config-file.
    throw std::runtime_error(
        "HTTP status 404: etcd's v3 JSON API is off; set enable-grpc-gateway to true");
  }
  if (!result.error.empty()) throw std::runtime_error(result.error);
}

// The gateway encodes 64-bit integers as strings.
std::int64_t parse_integer(const json& field) { return std::stoll(field.get<std::string>()); }

// The gateway omits fields that have their default value: `kvs` for an absent key, and `value` if
// it is empty.
StoredValue parse_entry(const json& entry) {
  StoredValue stored{.revision = parse_integer(entry.at("mod_revision"))};
  if (!absl::Base64Unescape(entry.value("value", ""), &stored.value)) {
    throw std::runtime_error("the value is not valid base64");
  }
  return stored;
}

StoredValue parse_range_response(const json& response) {
  return response.contains("kvs") ? parse_entry(response.at("kvs").at(0)) : StoredValue();
}

// etcd ignores unknown fields, so a misspelled comparison would write unconditionally.
json make_swap_transaction(const std::string& key, const StoredValue& expected,
                           const std::string& value, const KeyWrites& further_writes) {
  const std::string encoded_key = absl::Base64Escape(key);
  json transaction;
  transaction["compare"][0] = {{"key", encoded_key},
                               {"target", "MOD"},
                               {"result", "EQUAL"},
                               {"mod_revision", std::to_string(expected.revision)}};
  // Two copies of a larger value could exceed etcd's limit of 1.5 MiB for a request.
  constexpr std::size_t kMaxComparedSize = std::size_t{256} << 10;
  if (!expected.value.empty() && expected.value.size() <= kMaxComparedSize) {
    transaction["compare"][1] = {{"key", encoded_key},
                                 {"target", "VALUE"},
                                 {"result", "EQUAL"},
                                 {"value", absl::Base64Escape(expected.value)}};
  }
  transaction["success"][0]["request_put"] = {{"key", encoded_key},
                                              {"value", absl::Base64Escape(value)}};
  for (const auto& [other_key, other_value] : further_writes) {
    json request{{"key", absl::Base64Escape(other_key)}};
    if (other_value) request["value"] = absl::Base64Escape(*other_value);
    transaction["success"].emplace_back()[other_value ? "request_put" : "request_delete_range"] =
        std::move(request);
  }
  transaction["failure"][0]["request_range"] = {{"key", encoded_key}};
  return transaction;
}

}  // namespace

HttpRequest make_etcd_request(const std::string& endpoint, const std::string& path,
                              const json& body, Duration timeout) {
  const bool is_watch = path == kEtcdWatchPath;
  return {.address = endpoint,
          .path = path,
          .json_body = body.dump(),
          // Without this header, a member that has no leader blocks the request for seconds.
          .headers = {{"Grpc-Metadata-Hasleader", "true"}},
          .timeout = is_watch ? kWatchTimeout : timeout,
          // The first line only confirms the watch.
          .streamed_line_count = is_watch ? 2 : 0};
}

EtcdClient::EtcdClient(EtcdOptions options, Duration retry_duration)
    : options_(std::move(options)),
      retry_duration_(retry_duration),
      http_client_(load_tls_context(options_.tls_directory, TlsPurpose::kConnectToEtcd)) {
  HOLDFAST_CHECK(!options_.endpoints.empty());
  // The failure that makes this client need another endpoint may also affect DNS.
  for (const std::string& endpoint : options_.endpoints) {
    if (has_host_name(endpoint)) resolve_in_background(endpoint);
  }
}

StoredValue EtcdClient::read_value(const std::string& key) {
  return call_etcd(kEtcdRangePath, {{"key", absl::Base64Escape(key)}}, parse_range_response);
}

std::int64_t EtcdClient::read_revision(const std::string& key) {
  const json body = {{"key", absl::Base64Escape(key)}, {"keys_only", true}};
  return call_etcd(kEtcdRangePath, body, parse_range_response).revision;
}

std::map<std::string, StoredValue> EtcdClient::read_range(const std::string& first_key,
                                                          const std::string& end_key,
                                                          std::int64_t min_revision) {
  const json body = {{"key", absl::Base64Escape(first_key)},
                     {"range_end", absl::Base64Escape(end_key)},
                     {"min_mod_revision", min_revision}};
  std::map<std::string, StoredValue> values;
  call_etcd(kEtcdRangePath, body, [&](const json& response) {
    values.clear();
    for (const json& entry : response.value("kvs", json::array())) {
      std::string key;
      if (!absl::Base64Unescape(entry.value("key", ""), &key))
        throw std::runtime_error("a key is not valid base64");
      values[key] = parse_entry(entry);
    }
    return StoredValue();
  });
  return values;
}

void EtcdClient::watch_key(const std::string& key, Duration timeout) {
  std::unique_lock lock(mutex_);
  if (!std::exchange(is_watching_, true)) {
    const json request{{"key", absl::Base64Escape(key)}, {"start_revision", last_revision_ + 1}};
    http_client_.send_request(make_etcd_request(options_.endpoints[endpoint_index_], kEtcdWatchPath,
                                                {{"create_request", request}}, {}),
                              [this](const HttpResult& result) {
                                const std::scoped_lock result_lock(mutex_);
                                is_watching_ = false;
                                has_watch_event_ = result.error.empty();
                                state_changed_.notify_one();
                              });
  }
  state_changed_.wait_for(lock, timeout, [this] { return is_cancelled_ || has_watch_event_; });
  has_watch_event_ = false;
}

StoredValue EtcdClient::compare_and_swap(const std::string& key, const StoredValue& expected,
                                         const std::string& value,
                                         const KeyWrites& further_writes) {
  const auto parse_response = [&](const json& response) {
    if (!response.value("succeeded", false)) {
      return parse_range_response(response.at("responses").at(0).at("response_range"));
    }
    return StoredValue{value, parse_integer(response.at("header").at("revision"))};
  };
  return call_etcd("/v3/kv/txn", make_swap_transaction(key, expected, value, further_writes),
                   parse_response);
}

void EtcdClient::wait_before_retry(Duration max_delay) {
  const Duration delay(SystemRandom().generate_value<std::uint32_t>() % max_delay.count());
  std::unique_lock lock(mutex_);
  state_changed_.wait_for(lock, delay, [this] { return is_cancelled_; });
  check_not_cancelled();
}

void EtcdClient::cancel_calls() {
  const std::scoped_lock lock(mutex_);
  is_cancelled_ = true;
  state_changed_.notify_one();
}

StoredValue EtcdClient::call_etcd(const std::string& path, const json& body,
                                  const ResponseParser& parse_response) {
  const auto deadline = Clock::now() + retry_duration_;
  for (Duration max_delay = kMinRetryDelay;; max_delay = std::min(2 * max_delay, kMaxRetryDelay)) {
    const auto round_start_time = Clock::now();
    std::string last_error;
    for (std::size_t count = 0; count < options_.endpoints.size(); ++count) {
      const std::string& endpoint = options_.endpoints[endpoint_index_];
      const HttpResult result = send_request(path, body);
      try {
        check_result(result);
        const json response = json::parse(result.body);
        last_revision_ = parse_integer(response.at("header").at("revision"));
        StoredValue stored = parse_response(response);
        if (failing_paths_.erase(path) > 0 && failing_paths_.empty()) {
          spdlog::info("etcd at {} answers again", endpoint);
        }
        return stored;
      } catch (const std::exception& error) {
        last_error = error.what();
      }
      if (failing_paths_.insert(path).second) {
        spdlog::warn("request to etcd at {} failed: {}", endpoint, last_error);
      }
      endpoint_index_ = (endpoint_index_ + 1) % options_.endpoints.size();
    }
    if (Clock::now() - round_start_time >= request_timeout_ &&
        request_timeout_ < kMaxGrownTimeout) {
      request_timeout_ *= 2;
    }
    if (Clock::now() >= deadline) {
      throw EtcdUnavailableError(fmt::format("etcd at {} did not answer: {}",
                                             fmt::join(options_.endpoints, ", "), last_error));
    }
    wait_before_retry(max_delay);
  }
}

HttpResult EtcdClient::exchange_messages(HttpRequest request) {
  std::unique_lock lock(mutex_);
  check_not_cancelled();
  http_client_.send_request(std::move(request), [this](HttpResult result) {
    const std::scoped_lock result_lock(mutex_);
    result_ = std::move(result);
    state_changed_.notify_one();
  });
  state_changed_.wait(lock, [this] { return is_cancelled_ || result_; });
  check_not_cancelled();
  return *std::exchange(result_, std::nullopt);
}

HttpResult EtcdClient::send_request(const std::string& path, const json& body) {
  const auto send_time = Clock::now();
  HttpResult result = exchange_messages(
      make_etcd_request(options_.endpoints[endpoint_index_], path, body, request_timeout_));
  if (result.error.empty() && failing_paths_.empty() &&
      Clock::now() - send_time < request_timeout_ / 4) {
    request_timeout_ = std::max(request_timeout_ / 2, options_.request_timeout);
  }
  return result;
}

void EtcdClient::check_not_cancelled() const {
  if (is_cancelled_) throw EtcdUnavailableError("the request to etcd was cancelled");
}

}  // namespace holdfast
