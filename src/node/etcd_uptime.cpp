#include "node/etcd_uptime.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>

#include "node/fleet_client.h"

namespace holdfast {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(1);

std::optional<WallTime> fetch_start_time(HttpClient& client, const std::string& endpoint) {
  const HttpResult result =
      client.send_request({.address = endpoint, .path = "/metrics", .timeout = kRequestTimeout})
          .get();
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

}  // namespace

bool has_etcd_run_since_write(const EtcdOptions& options, const std::string& pair_name,
                              const VersionedConfiguration& record) {
  HttpClient client(load_tls_context(options.tls_directory, TlsPurpose::kConnectToEtcd));
  return std::ranges::any_of(options.endpoints, [&](const std::string& endpoint) {
    const std::optional<WallTime> start_time = fetch_start_time(client, endpoint);
    // The write time is rounded down.
    return start_time && *start_time < record.configuration.write_time + std::chrono::seconds(1) &&
           serves_record({{endpoint}, options.tls_directory}, pair_name, record);
  });
}

}  // namespace holdfast
