#include "coordination/metrics_format.h"

#include <fmt/format.h>

#include <array>
#include <nlohmann/json.hpp>
#include <span>

namespace holdfast {
namespace {

using nlohmann::json;

constexpr double kMicrosecondsPerSecond = 1e6;

struct Metric {
  std::string_view name;  // Without the prefix. The suffix _total makes it a counter.
  const char* pointer;    // To its value in the status document.
  std::string_view help;
};

constexpr auto kNodeMetrics = std::to_array<Metric>({
    {"epoch", "/epoch", "Epoch of the newest configuration that the node knows."},
    {"in_sync", "/in_sync", "Whether the node is a member whose pair can commit."},
    {"ready", "/ready", "Whether the node is a member in sync, or a spare that could become one."},
    {"etcd_writable", "/etcd_writable", "Whether the node's last requests to etcd succeeded."},
    {"has_quorum", "/has_quorum", "Whether the node reaches enough voters for a role change."},
    {"needs_operator", "/needs_operator", "Whether the node's wait may not end by itself."},
    {"role_changes_total", "/role_change_count", "Changes of the node's role."},
    {"statements_total", "/requests/statement_count", "Statements that completed."},
    {"errors_total", "/requests/error_count", "Errors sent to sessions."},
    {"commits_total", "/requests/commit_count", "Commits of transactions that wrote."},
    {"refused_commits_total", "/requests/refused_commit_count",
     "Commits refused for lack of a standby."},
    {"sessions", "/engine/session_count", "Open sessions."},
    {"transactions", "/engine/transaction_count", "Open transactions that hold a lock."},
    {"locks", "/engine/lock_count", "Held locks."},
    {"lock_waiters", "/engine/waiter_count", "Sessions that wait for a lock."},
    {"write_lists_total", "/engine/applied_list_count", "Applied lists of locks and writes."},
    {"refused_write_lists_total", "/engine/refused_list_count",
     "Lists that met another transaction or an uncached page."},
    {"write_thread_calls_total", "/engine/write_thread_call_count",
     "Statements and waits that ran on the write thread."},
    {"session_memory_bytes", "/engine/used_memory_size", "Used part of total_memory_limit."},
    {"session_memory_limit_bytes", "/engine/total_memory_limit", "The option total_memory_limit."},
    {"resident_memory_bytes", "/resident_memory_size", "Resident memory of the process."},
    {"oldest_transaction_seconds", "/engine/oldest_transaction_age_s",
     "Age of the oldest open transaction."},
    {"prepared_transactions", "/engine/prepared_transaction_count",
     "Prepared transactions that await their decision."},
    {"oldest_prepared_transaction_seconds", "/engine/oldest_prepared_age_s",
     "Time since the oldest of them was prepared."},
    {"in_doubt_transactions", "/engine/in_doubt_transaction_count",
     "Those of them that have awaited the decision of another pair for over a second."},
    {"slot_wal_bytes", "/engine/slot_wal_size",
     "WAL that the primary keeps for replication slots."},
    {"slot_wal_limit_bytes", "/engine/slot_wal_limit", "The primary's max_slot_wal_keep_size."},
    {"lost_slots", "/engine/lost_slot_count", "The primary's replication slots that are lost."},
    {"subscription_errors_total", "/engine/subscription_error_count",
     "Errors of subscription workers."},
    {"archive_lag_seconds", "/archive/lag_s", "Age of the oldest commit that the archive lacks."},
    {"replica_lag_seconds", "/site/lag_s",
     "Time since a replica last had every frame that its source offered."},
    {"disk_available_bytes", "/disk/available_size",
     "Free disk space, less the unwritten changes."},
    {"disk_reserve_bytes", "/disk/reserve_size", "Available space below which writes are refused."},
    {"buffer_pool_warm", "/buffer_pool/warm", "Whether the node has loaded the hot pages."},
    {"stream_bytes_total", "/stream/byte_count",
     "Bytes of the mirror stream produced or received."},
    {"buffer_pool_hits_total", "/buffer_pool/hit_count", "Leaf accesses served from memory."},
    {"buffer_pool_misses_total", "/buffer_pool/miss_count", "Leaf accesses that read the disk."},
    {"buffer_pool_resident_pages", "/buffer_pool/resident_page_count", "Pages in memory."},
    {"buffer_pool_dirty_pages", "/buffer_pool/dirty_page_count", "Pages not yet written."},
    {"buffer_pool_capacity_pages", "/buffer_pool/capacity_page_count", "Size of the buffer pool."},
    {"verifications_total", "/verification_count", "Completed verifications of the data file."},
});

constexpr auto kGatewayMetrics = std::to_array<Metric>({
    {"gateway_ready", "/ready", "Whether the gateway accepts connections."},
    {"gateway_connections", "/connection_count", "Open connections of applications."},
    {"gateway_accepted_connections_total", "/accepted_count", "Accepted connections."},
});

// JSON's escapes are those of label values, for text without control characters.
std::string format_label(std::string_view name, const json& value) {
  return fmt::format("{}={}", name, value.dump());
}

class MetricsWriter {
 public:
  // Every sample gets `labels`.
  explicit MetricsWriter(std::vector<std::string> labels) : labels_(std::move(labels)) {}

  void start_family(std::string_view name, std::string_view help, std::string_view type = {}) {
    name_ = fmt::format("holdfast_{}", name);
    if (type.empty()) type = name.ends_with("_total") ? "counter" : "gauge";
    text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name_, help, type);
  }

  // Skips a null value.
  void add_sample(const json& value, std::vector<std::string> labels = {},
                  std::string_view suffix = {}) {
    if (value.is_null()) return;
    labels.insert(labels.begin(), labels_.begin(), labels_.end());
    text_ += fmt::format("{}{}", name_, suffix);
    if (!labels.empty()) text_ += fmt::format("{{{}}}", fmt::join(labels, ","));
    text_ += fmt::format(" {}\n", (value.is_boolean() ? json(value ? 1 : 0) : value).dump());
  }

  void add_metrics(std::span<const Metric> metrics, const json& status) {
    for (const Metric& metric : metrics) {
      start_family(metric.name, metric.help);
      add_sample(status.value(json::json_pointer(metric.pointer), json()));
    }
  }

  void add_process_metrics(const json& status) {
    start_family("certificate_expiry_timestamp_seconds",
                 "When the first certificate of the process expires.");
    add_sample(status.value("certificate_expiry_time", json()));
    start_family("build_info", "The release, and the versions that the process writes.");
    add_sample(1, {format_label("release", status.at("release")),
                   format_label("protocol_version", status.at("protocol_version").dump()),
                   format_label("replication_version", status.at("replication_version").dump()),
                   format_label("format_version", status.at("format_version").dump())});
  }

  [[nodiscard]] const std::string& get_text() const { return text_; }

 private:
  std::vector<std::string> labels_;
  std::string name_;
  std::string text_;
};

void add_latency_histogram(MetricsWriter& writer, const json& requests) {
  writer.start_family("request_duration_seconds",
                      "Time from the start of a request to its complete reply.", "histogram");
  const json& counts = requests.at("latency_bucket_counts");
  std::uint64_t total_count = 0;
  for (std::size_t index = 0; index < counts.size(); ++index) {
    total_count += counts[index].get<std::uint64_t>();
    const double limit = static_cast<double>(std::uint64_t{1} << index) / kMicrosecondsPerSecond;
    const std::string text = index + 1 == counts.size() ? "+Inf" : fmt::format("{}", limit);
    writer.add_sample(total_count, {format_label("le", text)}, "_bucket");
  }
  writer.add_sample(requests.at("total_latency_us").get<double>() / kMicrosecondsPerSecond, {},
                    "_sum");
  writer.add_sample(total_count, {}, "_count");
}

}  // namespace

std::string format_node_metrics(const json& status) {
  const json& pair = status.at("pair");
  MetricsWriter writer({format_label("pair", pair.is_null() ? json("") : pair),
                        format_label("node", status.at("name"))});
  writer.add_process_metrics(status);
  writer.start_family("role", "Whether the node has the role.");
  for (const char* role : {"primary", "standby", "spare", "replica", "arbiter"}) {
    writer.add_sample(status.at("role") == role, {format_label("role", role)});
  }
  writer.add_metrics(kNodeMetrics, status);
  if (status.contains("requests")) add_latency_histogram(writer, status.at("requests"));
  writer.start_family("thread_busy_seconds_total", "Time that a thread neither slept nor polled.");
  const json busy_seconds_by_thread = status.value("thread_busy_s", json::object());
  for (const auto& [name, busy_seconds] : busy_seconds_by_thread.items()) {
    writer.add_sample(busy_seconds, {format_label("thread", name)});
  }
  writer.start_family("setting_info", "A setting that should be equal on the nodes of a pair.");
  const json settings = status.value("settings", json::object());
  for (const auto& [name, value] : settings.items()) {
    writer.add_sample(1, {format_label("setting", name), format_label("value", value.dump())});
  }
  writer.start_family("follower_lag_bytes", "Bytes of the stream that a follower has not applied.");
  for (const json& follower : status.value("followers", json::array())) {
    writer.add_sample(follower.at("lag_size"), {format_label("follower", follower.at("name"))});
  }
  writer.start_family(
      "voter_ready",
      "Whether a voter of the pair answers, and the record has noted its last reboot.");
  for (const json& voter : status.value("voters", json::array())) {
    writer.add_sample(voter.at("reachable") == true && voter.at("continuous") == true,
                      {format_label("voter", voter.at("name"))});
  }
  return writer.get_text();
}

std::string format_gateway_metrics(const json& status) {
  MetricsWriter writer({});
  writer.add_process_metrics(status);
  writer.add_metrics(kGatewayMetrics, status);
  writer.start_family("gateway_pair_reachable",
                      "Whether every thread of the gateway reaches a serving primary of the pair.");
  for (const auto& [name, is_reachable] : status.at("reachable_pairs").items()) {
    writer.add_sample(is_reachable, {format_label("pair", name)});
  }
  return writer.get_text();
}

}  // namespace holdfast
