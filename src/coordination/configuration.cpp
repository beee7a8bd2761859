#include "coordination/configuration.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <stdexcept>

namespace holdfast {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kConfigurationFormatVersion = 1;
// The copy of the record in a data directory must fit into one block.
constexpr std::size_t kMaxNodeNameCount = 32;

Json format_member(const Member& member) {
  return {{"node_name", member.node_name},
          {"incarnation", member.incarnation},
          {"directory_id", member.resources.directory_id},
          {"socket_id", member.resources.socket_id},
          {"address_id", member.resources.address_id}};
}

// Here and below, a field with a default value is absent from the records of earlier releases.
Member parse_member(const Json& json) {
  return {json.at("node_name"),
          json.at("incarnation"),
          {json.value("directory_id", std::uint64_t{}), json.value("socket_id", std::uint64_t{}),
           json.value("address_id", std::uint64_t{})}};
}

}  // namespace

void Configuration::add_node_name(const std::string& node_name) {
  if (std::ranges::count(node_names, node_name) > 0) return;
  if (node_names.size() >= kMaxNodeNameCount) node_names.erase(node_names.begin());
  node_names.push_back(node_name);
}

std::string format_configuration(const Configuration& configuration) {
  Json json{{"format_version", kConfigurationFormatVersion},
            {"epoch", configuration.epoch},
            {"data_id", configuration.data_id},
            {"primary", format_member(configuration.primary)},
            {"standby", configuration.standby ? format_member(*configuration.standby) : Json()},
            {"start_epoch", configuration.start_position.epoch},
            {"start_lsn", configuration.start_position.lsn},
            {"published_lsn", configuration.published_lsn},
            {"published_epoch", configuration.published_epoch},
            {"forced_epoch", configuration.forced_epoch},
            {"write_time", configuration.write_time.time_since_epoch() / std::chrono::seconds(1)}};
  if (configuration.voided_epoch != Epoch{}) json["voided_epoch"] = configuration.voided_epoch;
  if (configuration.candidate) json["candidate"] = format_member(*configuration.candidate);
  if (!configuration.node_names.empty()) json["node_names"] = configuration.node_names;
  if (!configuration.notice_key.empty()) json["notice_key"] = configuration.notice_key;
  if (!configuration.promotion_node_name.empty())
    json["promotion_node_name"] = configuration.promotion_node_name;
  return json.dump();
}

Configuration parse_configuration(std::string_view text) {
  try {
    const Json json = Json::parse(text);
    if (const int version = json.at("format_version"); version != kConfigurationFormatVersion) {
      throw std::runtime_error(
          fmt::format("the pair's configuration record has format version {}, expected {}", version,
                      kConfigurationFormatVersion));
    }
    const Json& standby = json.at("standby");
    return {.epoch = json.at("epoch"),
            .data_id = json.at("data_id"),
            .primary = parse_member(json.at("primary")),
            .standby = standby.is_null() ? std::nullopt : std::optional(parse_member(standby)),
            .candidate = json.contains("candidate") ? std::optional(parse_member(json["candidate"]))
                                                    : std::nullopt,
            .start_position = {json.at("start_epoch"), json.at("start_lsn")},
            .published_lsn = json.at("published_lsn"),
            .published_epoch = json.value("published_epoch", Epoch{}),
            .forced_epoch = json.at("forced_epoch"),
            .voided_epoch = json.value("voided_epoch", Epoch{}),
            .write_time = WallTime(std::chrono::seconds(json.at("write_time").get<std::int64_t>())),
            .node_names = json.value("node_names", std::vector<std::string>{}),
            .notice_key = json.value("notice_key", ""),
            .promotion_node_name = json.value("promotion_node_name", "")};
  } catch (const Json::exception& error) {
    throw std::runtime_error(
        fmt::format("the pair's configuration record is invalid: {}", error.what()));
  }
}

}  // namespace holdfast
