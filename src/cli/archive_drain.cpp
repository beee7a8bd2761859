#include "cli/archive_drain.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <thread>

namespace holdfast::cli {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kProgressTimeout = 10s;
// A node's lag counts a commit this much later.
constexpr Duration kLagDelay = 300ms;
// A smaller step may come from the delay of a status.
constexpr Duration kMinProgress = 1s;

// Returns the time before which the archive has all commits, or nothing if no primary, or for a
// replica no node, reports it.
std::optional<Clock::time_point> fetch_archived_time(FleetClient& fleet, const PairAccess& pair,
                                                     const Configuration& record) {
  const Clock::time_point request_time = Clock::now();
  std::optional<Clock::time_point> result;
  bool has_archiver = false;
  bool has_synchronized_node = false;
  for (const nlohmann::json& status : fleet.fetch_statuses(pair.get_data_nodes())) {
    if (!status.is_object() || (!record.is_replica() && status.at("role") != "primary")) continue;
    has_synchronized_node |= status.value("in_sync", false);
    if (status.value("/archive/url"_json_pointer, "").empty()) continue;
    has_archiver = true;
    const nlohmann::json& archive = status.at("archive");
    if (!archive.contains("complete_age_s")) continue;
    const std::chrono::duration<double> lag(archive.value("lag_s", 0.0));
    const std::chrono::duration<double> complete_age(archive.value("complete_age_s", 0.0));
    const auto time = request_time - std::max(std::chrono::ceil<Duration>(lag) + kLagDelay,
                                              std::chrono::ceil<Duration>(complete_age));
    result = std::min(time, result.value_or(time));
  }
  // The other site's log has replaced the commits of the former source.
  if (record.is_replica() && has_synchronized_node && !has_archiver) return request_time;
  return result;
}

}  // namespace

std::string fetch_archiver_errors(FleetClient& fleet, const PairAccess& pair) {
  std::string errors;
  const std::vector<nlohmann::json> statuses = fleet.fetch_statuses(pair.get_data_nodes());
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    const std::string error = statuses[index].is_null()
                                  ? "it does not answer"
                                  : statuses[index].value("/archive/error"_json_pointer, "");
    if (!error.empty())
      errors += fmt::format("; node {}: {}", pair.get_data_nodes()[index].name, error);
  }
  return errors;
}

void drain_archive(FleetClient& fleet, const PairAccess& pair, const Configuration& record,
                   DrainFailure failure) {
  // A former source may still be archiving its last commits.
  if (!record.archive || (record.is_replica() && record.published_lsn == Lsn{})) return;
  const Clock::time_point start_time = Clock::now();
  std::optional<Clock::time_point> archived_time;
  for (auto deadline = start_time + kProgressTimeout; Clock::now() < deadline;
       std::this_thread::sleep_for(100ms)) {
    const std::optional<Clock::time_point> time = fetch_archived_time(fleet, pair, record);
    if (time >= start_time) return;
    if (!time || (archived_time && *time < *archived_time + kMinProgress)) continue;
    archived_time = time;
    deadline = Clock::now() + kProgressTimeout;
  }
  const std::string message = fmt::format(
      "{} has made no progress for {} s, and {}{}", record.archive->location.url,
      kProgressTimeout.count(),
      archived_time
          ? fmt::format(
                "lacks the commits of pair {} of the last {} s", pair.get_name(),
                std::chrono::ceil<std::chrono::seconds>(Clock::now() - *archived_time).count())
          : fmt::format("may lack the last commits of pair {}", pair.get_name()),
      fetch_archiver_errors(fleet, pair));
  if (failure == DrainFailure::kThrow)
    throw std::runtime_error(message +
                             "; repair the archive, or give up those commits with --force");
  fmt::print(stderr, "holdfast: warning: {}\n", message);
}

}  // namespace holdfast::cli
