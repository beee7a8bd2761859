#include "coordination/configuration.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <stdexcept>

namespace holdfast {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kEtcdFormatVersion = 1;
constexpr int kFormatVersion = 2;
// Of a name or an address, as a JSON string. Two records must fit into a slot of a voter's file.
constexpr std::size_t kMaxStringSize = 300;

constexpr std::array<std::string_view, 5> kSiteRoleNames{"source", "draining", "superseded",
                                                         "replica", "promoting"};

bool is_valid_string(const std::string& text) try {
  return !text.empty() && Json(text).dump().size() <= kMaxStringSize;
} catch (const Json::exception&) {
  return false;
}

Json format_member(const Member& member) {
  return {{"node_name", member.node_name},
          {"incarnation", member.incarnation},
          {"directory_id", member.resources.directory_id},
          {"socket_id", member.resources.socket_id},
          {"address_id", member.resources.address_id},
          {"hardware_id", member.resources.hardware_id},
          {"continuity_id", member.continuity_id}};
}

// Here and below, a field with a default value is absent from the records of earlier releases.
Member parse_member(const Json& json) {
  return {json.at("node_name"),
          json.at("incarnation"),
          {json.value("directory_id", std::uint64_t{}), json.value("socket_id", std::uint64_t{}),
           json.value("address_id", std::uint64_t{}), json.value("hardware_id", std::uint64_t{})},
          json.value("continuity_id", ContinuityId{})};
}

Json format_site(const SiteSettings& site) {
  return {{"role", get_site_role_name(site.role)},
          {"pair_id", site.pair_id},
          {"addresses", site.addresses},
          {"source_epoch", site.source_epoch},
          {"other_site_epoch", site.other_site_epoch},
          {"required_epoch", site.required_position.epoch},
          {"required_lsn", site.required_position.lsn},
          {"next_source_epoch", site.next_source_epoch},
          {"other_source_epoch", site.other_source_epoch}};
}

SiteSettings parse_site(const Json& json) {
  const std::string role_name = json.at("role");
  const auto* const entry = std::ranges::find(kSiteRoleNames, role_name);
  if (entry == kSiteRoleNames.end())
    throw std::runtime_error(fmt::format("the pair's record has the site role \"{}\"", role_name));
  return {static_cast<SiteRole>(entry - kSiteRoleNames.begin()),
          json.at("pair_id"),
          json.at("addresses").get<std::vector<std::string>>(),
          json.at("source_epoch"),
          json.at("other_site_epoch"),
          {json.at("required_epoch"), json.at("required_lsn")},
          json.value("next_source_epoch", Epoch{}),
          json.value("other_source_epoch", Epoch{})};
}

Configuration parse_roles(const Json& json) {
  const Json& standby = json.at("standby");
  return {.forced_epoch = json.at("forced_epoch"),
          .first_binding_epoch =
              json.value("first_binding_epoch", json.at("forced_epoch").get<Epoch>()),
          .epoch = json.at("epoch"),
          .data_id = json.at("data_id"),
          .primary = parse_member(json.at("primary")),
          .standby = standby.is_null() ? std::nullopt : std::optional(parse_member(standby)),
          .candidate = json.contains("candidate") ? std::optional(parse_member(json["candidate"]))
                                                  : std::nullopt,
          .start_position = {json.at("start_epoch"), json.at("start_lsn")},
          .published_lsn = json.at("published_lsn"),
          .published_epoch = json.value("published_epoch", Epoch{}),
          .voided_epoch = json.value("voided_epoch", Epoch{}),
          .write_time = WallTime(std::chrono::seconds(json.at("write_time").get<std::uint32_t>()))};
}

}  // namespace

std::string_view get_site_role_name(SiteRole role) {
  return kSiteRoleNames.at(static_cast<std::size_t>(role));
}

const Voter* Configuration::find_voter(std::string_view node_name) const {
  const auto voter = std::ranges::find(voters, node_name, &Voter::node_name);
  return voter != voters.end() ? &*voter : nullptr;
}

std::size_t Configuration::count_data_nodes() const {
  return std::ranges::count(voters, false, &Voter::is_arbiter);
}

std::optional<std::string> find_record_error(const Configuration& record) {
  if (record.pair_id == PairId{}) return "the record has no pair id";
  if (record.voters.empty() || record.voters.size() > kMaxVoterCount) {
    return fmt::format("the record has {} voters, expected 1 to {}", record.voters.size(),
                       kMaxVoterCount);
  }
  for (const Voter& voter : record.voters) {
    if (!is_valid_string(record.name) || !is_valid_string(voter.node_name) ||
        !is_valid_string(voter.peer_address)) {
      return fmt::format("a name or an address is empty, is not UTF-8, or exceeds {} bytes",
                         kMaxStringSize);
    }
    if (record.find_voter(voter.node_name) != &voter)
      return fmt::format("node {} is listed twice as a voter", voter.node_name);
  }
  if (record.archive) {
    const auto& [url, key_path, s3_config_path] = record.archive->location;
    for (const std::string& text : {url, key_path, s3_config_path}) {
      if (!text.empty() && !is_valid_string(text))
        return fmt::format("the archive's URL or a path is not UTF-8, or exceeds {} bytes",
                           kMaxStringSize);
    }
  }
  if (record.site && (record.site->addresses.size() > kMaxSiteAddressCount ||
                      !std::ranges::all_of(record.site->addresses, is_valid_string))) {
    return fmt::format("the other site has over {} addresses, or an invalid one",
                       kMaxSiteAddressCount);
  }
  if (record.epoch == Epoch{}) return std::nullopt;
  for (const Member& member : {record.primary, record.get_mirror().value_or(record.primary)}) {
    if (!record.has_data_node(member.node_name))
      return fmt::format("node {} is a member, and so must be a data node", member.node_name);
  }
  return std::nullopt;
}

std::string format_configuration(const Configuration& configuration) {
  Json voters = Json::array();
  for (const Voter& voter : configuration.voters) {
    voters.push_back({{"node_name", voter.node_name},
                      {"peer_address", voter.peer_address},
                      {"is_arbiter", voter.is_arbiter},
                      {"continuity_id", voter.continuity_id}});
  }
  Json json{{"format_version", kFormatVersion},
            {"pair_id", configuration.pair_id},
            {"name", configuration.name},
            {"name_version", configuration.name_version},
            {"spare_count", configuration.spare_count},
            {"voters", std::move(voters)},
            {"is_deleted", configuration.is_deleted},
            {"stream_version", configuration.stream_version},
            {"version", configuration.version},
            {"epoch", configuration.epoch},
            {"data_id", configuration.data_id},
            {"primary", format_member(configuration.primary)},
            {"standby", configuration.standby ? format_member(*configuration.standby) : Json()},
            {"start_epoch", configuration.start_position.epoch},
            {"start_lsn", configuration.start_position.lsn},
            {"published_lsn", configuration.published_lsn},
            {"published_epoch", configuration.published_epoch},
            {"forced_epoch", configuration.forced_epoch},
            {"first_binding_epoch", configuration.first_binding_epoch},
            {"write_time", configuration.write_time.time_since_epoch() / std::chrono::seconds(1)}};
  if (configuration.voided_epoch != Epoch{}) json["voided_epoch"] = configuration.voided_epoch;
  if (configuration.candidate) json["candidate"] = format_member(*configuration.candidate);
  if (const auto& archive = configuration.archive) {
    json["archive"] = {{"url", archive->location.url},
                       {"key_path", archive->location.key_path},
                       {"s3_config_path", archive->location.s3_config_path},
                       {"retention_us", archive->retention.count()}};
  }
  if (configuration.site) json["site"] = format_site(*configuration.site);
  return json.dump();
}

Configuration parse_configuration(std::string_view text) try {
  const Json json = Json::parse(text);
  const int format_version = json.at("format_version");
  if (format_version != kEtcdFormatVersion && format_version != kFormatVersion) {
    throw std::runtime_error(
        fmt::format("the pair's configuration record has format version {}, expected {} or {}",
                    format_version, kEtcdFormatVersion, kFormatVersion));
  }
  Configuration record = parse_roles(json);
  if (format_version == kEtcdFormatVersion) return record;
  record.pair_id = json.at("pair_id");
  record.name = json.at("name");
  record.name_version = json.at("name_version");
  record.spare_count = json.at("spare_count");
  for (const Json& voter : json.at("voters")) {
    record.voters.push_back({voter.at("node_name"), voter.at("peer_address"),
                             voter.at("is_arbiter"), voter.at("continuity_id")});
  }
  record.is_deleted = json.at("is_deleted");
  record.stream_version = json.at("stream_version");
  record.version = json.at("version");
  if (const auto archive = json.find("archive"); archive != json.end()) {
    record.archive = {{archive->at("url"), archive->at("key_path"), archive->at("s3_config_path")},
                      Duration(archive->at("retention_us").get<Duration::rep>())};
  }
  if (json.contains("site")) record.site = parse_site(json["site"]);
  return record;
} catch (const Json::exception& error) {
  throw std::runtime_error(
      fmt::format("the pair's configuration record is invalid: {}", error.what()));
}

}  // namespace holdfast
