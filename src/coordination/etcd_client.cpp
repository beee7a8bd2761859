#include "coordination/etcd_client.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "common/check.h"
#include "io/host_names.h"

namespace holdfast {
namespace {

using nlohmann::json;

// How long a request continues after its caller's timeout.
constexpr Duration kMaxAnswerLateness = std::chrono::seconds(5);
// Each repetition of an unanswered request opens a connection. Without a limit, the TLS handshakes
// of many nodes keep an overloaded member from recovering. One that is merely slow stays below it.
constexpr int kMaxUnthrottledCount = 3;
constexpr Duration kMinRepetitionInterval = std::chrono::milliseconds(750);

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

// etcd ignores unknown fields, so a misspelled comparison would write unconditionally.
json make_revision_comparison(const std::string& key, std::int64_t revision) {
  return {{"key", absl::Base64Escape(key)},
          {"target", "MOD"},
          {"result", "EQUAL"},
          {"mod_revision", std::to_string(revision)}};
}

json make_put_request(const std::string& key, const std::string& value) {
  return {
      {"request_put", {{"key", absl::Base64Escape(key)}, {"value", absl::Base64Escape(value)}}}};
}

json make_swap_transaction(const std::string& key, const StoredValue& expected,
                           const std::string& value) {
  const std::string encoded_key = absl::Base64Escape(key);
  json transaction;
  transaction["compare"][0] = make_revision_comparison(key, expected.revision);
  if (!expected.value.empty()) {
    transaction["compare"][1] = {{"key", encoded_key},
                                 {"target", "VALUE"},
                                 {"result", "EQUAL"},
                                 {"value", absl::Base64Escape(expected.value)}};
  }
  transaction["success"][0] = make_put_request(key, value);
  transaction["failure"][0]["request_range"] = {{"key", encoded_key}};
  return transaction;
}

void add_key_move(json& transaction, const KeyMove& move) {
  transaction["compare"].push_back(make_revision_comparison(move.source_key, move.source.revision));
  transaction["success"].emplace_back()["request_delete_range"]["key"] =
      absl::Base64Escape(move.source_key);
  if (move.target_key.empty()) return;
  transaction["compare"].push_back(make_revision_comparison(move.target_key, 0));
  if (move.source.revision != 0) {
    transaction["success"].push_back(make_put_request(move.target_key, move.source.value));
  }
}

}  // namespace

// The gateway omits fields that have their default value: `kvs` for an absent key, and `value` if
// it is empty.
StoredValue parse_range_response(const json& response) {
  if (!response.contains("kvs")) return {};
  const json& entry = response.at("kvs").at(0);
  StoredValue stored{.revision = parse_integer(entry.at("mod_revision"))};
  if (!absl::Base64Unescape(entry.value("value", ""), &stored.value)) {
    throw std::runtime_error("the value is not valid base64");
  }
  return stored;
}

EtcdClient::EtcdClient(SystemEventLoop& loop, Scheduler& scheduler, EtcdOptions options)
    : loop_(loop),
      endpoints_(std::move(options.endpoints)),
      inbox_(std::make_shared<Inbox>(Signal(scheduler))),
      http_client_(load_tls_context(options.tls_directory, TlsPurpose::kConnectToEtcd)) {
  HOLDFAST_CHECK(!endpoints_.empty());
  // The failure that makes this client need another endpoint may also affect DNS.
  for (const std::string& endpoint : endpoints_) {
    if (has_host_name(endpoint)) resolve_in_background(endpoint);
  }
}

std::optional<StoredValue> EtcdClient::read_value(const std::string& key, Duration timeout) {
  return call_etcd("/v3/kv/range", {{"key", absl::Base64Escape(key)}}, timeout,
                   parse_range_response);
}

std::optional<StoredValue> EtcdClient::read_local_value(const std::string& key, Duration timeout) {
  return call_etcd("/v3/kv/range", {{"key", absl::Base64Escape(key)}, {"serializable", true}},
                   timeout, parse_range_response);
}

std::optional<StoredValue> EtcdClient::read_revision(const std::string& key, Duration timeout) {
  return call_etcd("/v3/kv/range", {{"key", absl::Base64Escape(key)}, {"keys_only", true}}, timeout,
                   parse_range_response);
}

std::optional<StoredValue> EtcdClient::compare_and_swap(const std::string& key,
                                                        const StoredValue& expected,
                                                        const std::string& value, Duration timeout,
                                                        const std::optional<KeyGuard>& guard) {
  json transaction = make_swap_transaction(key, expected, value);
  if (guard)
    transaction["compare"].push_back(make_revision_comparison(guard->key, guard->revision));
  return run_swap(transaction, value, timeout);
}

std::optional<StoredValue> EtcdClient::swap_and_move(const std::string& key,
                                                     const StoredValue& expected,
                                                     const std::string& value,
                                                     const std::optional<KeyMove>& move,
                                                     Duration timeout) {
  json transaction = make_swap_transaction(key, expected, value);
  if (move) add_key_move(transaction, *move);
  return run_swap(transaction, value, timeout);
}

std::optional<StoredValue> EtcdClient::run_swap(const json& transaction, const std::string& value,
                                                Duration timeout) {
  return call_etcd("/v3/kv/txn", transaction, timeout, [&](const json& response) {
    if (!response.value("succeeded", false)) {
      return parse_range_response(response.at("responses").at(0).at("response_range"));
    }
    return StoredValue{.value = value,
                       .revision = parse_integer(response.at("header").at("revision"))};
  });
}

std::optional<StoredValue> EtcdClient::call_etcd(const std::string& path, const json& body,
                                                 Duration timeout,
                                                 const ResponseParser& parse_response) {
  const TimePoint deadline = loop_.get_time() + timeout;
  for (std::size_t attempt_count = 0; attempt_count < endpoints_.size(); ++attempt_count) {
    const Duration remaining_time = deadline - loop_.get_time();
    if (remaining_time <= Duration::zero()) break;
    const std::size_t endpoint_index = endpoint_index_;
    const std::string& endpoint = endpoints_[endpoint_index];
    const HttpResult result = wait_for_result(
        {.address = endpoint,
         .path = path,
         .json_body = body.dump(),
         // Without this header, a member that has no leader blocks the request for seconds.
         .headers = {{"Grpc-Metadata-Hasleader", body.contains("serializable") ? "false" : "true"}},
         .timeout = remaining_time});
    try {
      check_result(result);
      const json response = json::parse(result.body);
      check_raft_term(response);
      StoredValue stored = parse_response(response);
      stored.request_time = result.send_time;
      stored.member_id = response.at("header").value("member_id", "");
      if (failing_paths_.erase(path) > 0 && failing_paths_.empty()) {
        spdlog::info("etcd at {} answers again", endpoints_[endpoint_index_]);
      }
      return stored;
    } catch (const std::exception& error) {
      last_error_ = error.what();
      if (failing_paths_.insert(path).second) {
        spdlog::warn("request to etcd at {} failed: {}", endpoint, error.what());
      }
    }
    endpoint_index_ = (endpoint_index + 1) % endpoints_.size();
  }
  return std::nullopt;
}

HttpResult EtcdClient::wait_for_result(HttpRequest request) {
  const Duration timeout = request.timeout;
  const TimePoint deadline = loop_.get_time() + timeout;
  const std::string body = request.json_body;
  const std::string request_key = request.address + body;
  auto& late_answers = inbox_->late_answers_by_request_body;
  std::erase_if(late_answers,
                [&](const auto& entry) { return entry.second.expiry_time < loop_.get_time(); });

  // The callback's reference expires when this task stops waiting.
  const auto own_result = std::make_shared<std::optional<HttpResult>>();
  const auto deliver_result = [&loop = loop_, inbox = inbox_, waiter = std::weak_ptr(own_result),
                               body, request_key, timeout,
                               endpoint_index = endpoint_index_](const HttpResult& result) {
    PendingRequests& pending = inbox->pending_by_endpoint_and_body.at(request_key);
    if (--pending.count == 0 || result.error.empty()) {
      for (const auto& throttled_result : std::exchange(pending.throttled_results, {})) {
        if (const auto destination = throttled_result.lock()) *destination = result;
      }
    }
    if (pending.count == 0) inbox->pending_by_endpoint_and_body.erase(request_key);
    if (const auto destination = waiter.lock()) {
      *destination = result;
    } else if (result.error.empty()) {
      inbox->late_answers_by_request_body[body] = {result, endpoint_index,
                                                   loop.get_time() + timeout};
    }
    inbox->result_arrived.notify_all();
  };
  PendingRequests& pending = inbox_->pending_by_endpoint_and_body[request_key];
  if (pending.count < kMaxUnthrottledCount ||
      loop_.get_time() - pending.last_send_time >= kMinRepetitionInterval) {
    ++pending.count;
    pending.last_send_time = loop_.get_time();
    request.timeout += kMaxAnswerLateness;
    http_client_.send_request(std::move(request), [&loop = loop_, deliver_result,
                                                   send_time =
                                                       pending.last_send_time](HttpResult result) {
      result.send_time = send_time;
      loop.post_callback([deliver_result, result = std::move(result)] { deliver_result(result); });
    });
  } else {
    std::erase_if(pending.throttled_results, [](const auto& result) { return result.expired(); });
    pending.throttled_results.push_back(own_result);
  }

  while (!*own_result && !late_answers.contains(body) &&
         inbox_->result_arrived.wait_until_deadline(deadline)) {
  }
  auto late_answer = late_answers.extract(body);
  if (*own_result && ((*own_result)->error.empty() || !late_answer)) return **own_result;
  if (!late_answer) return {.error = "timed out"};
  endpoint_index_ = late_answer.mapped().endpoint_index;
  return std::move(late_answer.mapped().result);
}

// A member that has missed an election may serve an old value.
void EtcdClient::check_raft_term(const json& response) {
  const std::int64_t raft_term = parse_integer(response.at("header").at("raft_term"));
  if (raft_term < highest_raft_term_) {
    throw std::runtime_error(
        fmt::format("raft_term decreased from {} to {}", highest_raft_term_, raft_term));
  }
  highest_raft_term_ = raft_term;
}

}  // namespace holdfast
