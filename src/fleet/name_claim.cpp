#include "fleet/name_claim.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "fleet/placement.h"

namespace holdfast {
namespace {

using Json = nlohmann::json;
using std::chrono::microseconds;

std::uint64_t get_release_count(const FleetDirectory& directory, const std::string& pair_name) {
  const auto entry = directory.release_counts.find(pair_name);
  return entry == directory.release_counts.end() ? 0 : entry->second;
}

bool is_claim_later(const FleetDirectory& directory, const std::string& pair_name,
                    const NameClaim& claim) {
  const auto pair = directory.pairs.find(pair_name);
  return pair != directory.pairs.end() && !lacks_name_time(directory, pair_name) &&
         claim.name_time > pair->second.name_time;
}

}  // namespace

std::string format_name_claim(const NameClaim& claim) {
  const Json json{{"pair", claim.pair_name},
                  {"name_time", claim.name_time.count()},
                  {"release_count", claim.release_count},
                  {"deleted", claim.is_deleted}};
  return json.dump() + '\n';
}

std::optional<NameClaim> parse_name_claim(std::string_view text) try {
  const Json json = Json::parse(text);
  return NameClaim{json.at("pair"), microseconds(json.at("name_time").get<std::int64_t>()),
                   json.at("release_count"), json.at("deleted")};
} catch (const Json::exception&) {
  return std::nullopt;
}

microseconds get_unix_time() {
  return std::chrono::floor<microseconds>(std::chrono::system_clock::now().time_since_epoch());
}

void set_name_time(FleetDirectory& directory, const std::string& pair_name, microseconds time) {
  for (const auto& [name, pair] : directory.pairs) {
    time = std::max(time, pair.name_time + microseconds(1));
  }
  directory.pairs.at(pair_name).name_time = time;
}

bool lacks_name_time(const FleetDirectory& directory, const std::string& pair_name) {
  const auto pair = directory.pairs.find(pair_name);
  return pair != directory.pairs.end() && pair->second.name_time == microseconds::zero();
}

bool has_outdated_name_time(const FleetDirectory& directory, const std::string& pair_name,
                            const NameClaim& claim) {
  return !claim.is_deleted && claim.pair_name == pair_name &&
         is_claim_later(directory, pair_name, claim);
}

void restore_name_time(FleetDirectory& directory, const NameClaim& claim) {
  directory.pairs.at(claim.pair_name).name_time = claim.name_time;
  if (claim.release_count > get_release_count(directory, claim.pair_name)) {
    directory.release_counts[claim.pair_name] = claim.release_count;
  }
}

std::optional<NameClaim> update_name_claim(const FleetDirectory& directory,
                                           const DirectoryNode& node,
                                           const std::optional<NameClaim>& claim) {
  if (const auto pair = directory.pairs.find(node.pair_name); pair != directory.pairs.end()) {
    return NameClaim{node.pair_name, pair->second.name_time,
                     get_release_count(directory, node.pair_name)};
  }
  if (!claim || claim->is_deleted ||
      get_release_count(directory, claim->pair_name) <= claim->release_count) {
    return claim;
  }
  return NameClaim{claim->pair_name, claim->name_time + microseconds(1), claim->release_count + 1,
                   true};
}

// The counts start again after the loss of etcd's data, and the times come from different clocks,
// so both must agree.
bool has_outdated_holder(const FleetDirectory& directory, const NameClaim& claim) {
  return is_claim_later(directory, claim.pair_name, claim) && lacks_release(directory, claim);
}

bool lacks_release(const FleetDirectory& directory, const NameClaim& claim) {
  return claim.release_count > get_release_count(directory, claim.pair_name);
}

bool is_deleted_under_later_name(const FleetDirectory& directory, const std::string& pair_name,
                                 const NameClaim& claim) {
  return claim.is_deleted && pair_name != claim.pair_name &&
         is_claim_later(directory, pair_name, claim) && lacks_release(directory, claim);
}

std::string make_outdated_name(const FleetDirectory& directory, const std::string& pair_name) {
  constexpr std::size_t kMaxPrefixSize = 48;  // A name has at most 63 characters.
  for (int number = 1;; ++number) {
    std::string name = fmt::format("{}_outdated{}", pair_name.substr(0, kMaxPrefixSize), number);
    if (!directory.pairs.contains(name)) return name;
  }
}

// A deletion erases a time, so a later name may have an earlier one. The count then shows the
// order.
bool can_restore_name(const FleetDirectory& directory, const std::string& pair_name,
                      const NameClaim& claim) {
  return !claim.is_deleted && !directory.pairs.contains(claim.pair_name) &&
         is_claim_later(directory, pair_name, claim) &&
         claim.release_count >= get_release_count(directory, claim.pair_name);
}

void restore_name(FleetDirectory& directory, const std::string& pair_name, const NameClaim& claim) {
  rename_pair(directory, pair_name, claim.pair_name);
  restore_name_time(directory, claim);
}

}  // namespace holdfast
