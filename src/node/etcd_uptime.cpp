#include "node/etcd_uptime.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <absl/time/time.h>

#include <nlohmann/json.hpp>

#include "coordination/etcd_configuration_store.h"
#include "coordination/fleet_client.h"

namespace holdfast {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(1);

// Returns nothing if the member's clock has not reached `write_time`, and so is not comparable with
// that of the writer.
std::optional<WallTime> fetch_start_time(HttpClient& client, const std::string& endpoint,
                                         WallTime write_time) {
  const HttpResult result =
      client.send_request({.address = endpoint, .path = "/metrics", .timeout = kRequestTimeout})
          .get();
  // Both times are rounded down.
  if (absl::Time time; absl::ParseTime("%a, %d %b %Y %H:%M:%S GMT", result.date, &time, nullptr) &&
                       absl::ToChronoTime(time) + std::chrono::seconds(1) < write_time) {
    return std::nullopt;
  }
  for (absl::string_view line : absl::StrSplit(result.body, '\n')) {
    if (double seconds = 0; absl::ConsumePrefix(&line, "process_start_time_seconds ") &&
                            absl::SimpleAtod(line, &seconds)) {
      return WallTime(std::chrono::floor<Duration>(std::chrono::duration<double>(seconds)));
    }
  }
  return std::nullopt;
}

bool serves_record(const EtcdOptions& options, const std::string& pair_name,
                   const VersionedConfiguration& record) try {
  const auto served = FleetClient(options, kRequestTimeout).fetch_record(pair_name);
  return served && served->revision == record.revision &&
         served->configuration == record.configuration;
} catch (const EtcdUnavailableError&) {
  return false;
}

// Compares `record` with the last version of its key that has another epoch or start_position.
// Returns kUnknown if there is none, as after a compaction or a deletion of the key.
RecordRecency compare_with_history(HttpClient& client, const std::string& endpoint,
                                   const std::string& pair_name,
                                   const VersionedConfiguration& record) {
  const auto get_progress = [](const Configuration& configuration) {
    return std::pair(configuration.epoch, configuration.start_position);
  };
  // A request for revision 0 would return the current value.
  for (std::int64_t revision = record.revision; revision > 1;) {
    const nlohmann::json body = {{"key", absl::Base64Escape(make_record_key(pair_name))},
                                 {"revision", std::to_string(revision - 1)}};
    const HttpResult result = client
                                  .send_request({.address = endpoint,
                                                 .path = "/v3/kv/range",
                                                 .json_body = body.dump(),
                                                 .timeout = kRequestTimeout})
                                  .get();
    if (!result.error.empty()) break;
    const StoredValue stored = parse_range_response(nlohmann::json::parse(result.body));
    if (stored.revision == 0) break;
    Configuration previous;
    try {
      previous = parse_configuration(stored.value);
    } catch (const std::runtime_error&) {
      break;
    }
    if (previous.data_id != record.configuration.data_id) break;
    if (get_progress(previous) < get_progress(record.configuration)) return RecordRecency::kLatest;
    if (get_progress(previous) > get_progress(record.configuration))
      return RecordRecency::kRestored;
    revision = stored.revision;
  }
  return RecordRecency::kUnknown;
}

}  // namespace

RecordRecency fetch_record_recency(const EtcdOptions& options, const std::string& pair_name,
                                   const VersionedConfiguration& record) {
  HttpClient client(load_tls_context(options.tls_directory, TlsPurpose::kConnectToEtcd));
  for (const std::string& endpoint : options.endpoints) {
    const std::optional<WallTime> start_time =
        fetch_start_time(client, endpoint, record.configuration.write_time);
    // The write time is rounded down.
    if (start_time && *start_time < record.configuration.write_time + std::chrono::seconds(1) &&
        serves_record({{endpoint}, options.tls_directory}, pair_name, record)) {
      return compare_with_history(client, endpoint, pair_name, record);
    }
  }
  return RecordRecency::kUnknown;
}

}  // namespace holdfast
