#include "fleet/directory.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <nlohmann/json.hpp>
#include <ranges>
#include <stdexcept>

namespace holdfast {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DirectoryVoter, node_name, peer_address, is_arbiter)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DirectoryPair, name, name_version, spare_count,
                                                voters, data_id, is_deleted, record_id, is_replica)

namespace {

using Json = nlohmann::json;

constexpr int kDirectoryFormatVersion = 2;

// In the order of NodeState.
constexpr std::array<std::string_view, 4> kStateNames = {"unassigned", "assigned", "retired",
                                                         "arbiter"};

[[noreturn]] void throw_invalid_directory(std::string_view cause) {
  throw std::runtime_error(fmt::format("the fleet directory is invalid: {}", cause));
}

// Converting a fraction or a number above 2^64, which is stored as one, may be undefined.
Json parse_json(std::string_view text) {
  return Json::parse(text, [](int /*depth*/, Json::parse_event_t /*event*/, const Json& value) {
    if (value.is_number_float()) throw_invalid_directory(value.dump() + " is no 64-bit integer");
    return true;
  });
}

NodeState parse_node_state(const std::string& text) {
  const auto* name = std::ranges::find(kStateNames, text);
  if (name == kStateNames.end()) throw_invalid_directory("unknown node state " + text);
  return static_cast<NodeState>(name - kStateNames.begin());
}

PairId parse_pair_id(const std::string& text) {
  std::uint64_t value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value, 16);
  if (format_pair_id(PairId{value}) != text) throw_invalid_directory("invalid pair id " + text);
  return PairId{value};
}

Json format_node(const DirectoryNode& node) {
  return {{"client_address", node.client_address},     {"peer_address", node.peer_address},
          {"status_address", node.status_address},     {"machine", node.machine},
          {"machine_capacity", node.machine_capacity}, {"zone", node.zone},
          {"spare_host", node.is_spare_host},          {"state", format_node_state(node.state)},
          {"pair_id", format_pair_id(node.pair_id)}};
}

DirectoryNode parse_node(const std::string& name, const Json& json) {
  const NodeState state = parse_node_state(json.at("state"));
  return {{.name = name,
           .client_address = json.at("client_address"),
           .peer_address = json.at("peer_address"),
           .status_address = json.at("status_address"),
           .machine = json.at("machine"),
           .zone = json.at("zone"),
           .is_spare_host = json.at("spare_host"),
           .is_dedicated_arbiter = state == NodeState::kArbiter,
           .machine_capacity = json.value("machine_capacity", NodeRegistration().machine_capacity)},
          state,
          parse_pair_id(json.at("pair_id"))};
}

Json format_database(const DirectoryDatabase& database) {
  Json json{{"last_pair_joining", database.is_last_pair_joining},
            {"map_version", database.map_version}};
  for (const PairId pair_id : database.pair_ids) json["pairs"].push_back(format_pair_id(pair_id));
  return json;
}

// Earlier releases stored only the array of pairs.
DirectoryDatabase parse_database(const Json& json) {
  DirectoryDatabase database;
  if (!json.is_array()) database = {{}, json.at("last_pair_joining"), json.at("map_version")};
  for (const Json& pair_id : json.is_array() ? json : json.at("pairs"))
    database.pair_ids.push_back(parse_pair_id(pair_id.get<std::string>()));
  if (database.pair_ids.size() < (database.is_last_pair_joining ? 2U : 1U) ||
      database.pair_ids[0] == PairId{})
    throw_invalid_directory("a database has no first pair");
  return database;
}

template <typename Map>
void add_changes(EntryChanges& changes, const Map& before, const Map& after,
                 const auto& format_name, const auto& format_value) {
  for (const auto& [key, value] : before) {
    if (!after.contains(key)) changes[format_name(key)] = std::nullopt;
  }
  for (const auto& [key, value] : after) {
    const auto earlier = before.find(key);
    if (earlier == before.end() || earlier->second != value)
      changes[format_name(key)] = format_value(value).dump();
  }
}

std::vector<DirectoryNode> list_voters(const FleetDirectory& directory, PairId pair_id,
                                       bool is_arbiter) {
  const DirectoryPair* pair = directory.find_pair(pair_id);
  if (pair == nullptr) return {};
  std::vector<DirectoryNode> nodes;
  for (const DirectoryVoter& voter : pair->voters) {
    if (voter.is_arbiter != is_arbiter) continue;
    if (const auto entry = directory.nodes.find(voter.node_name); entry != directory.nodes.end()) {
      nodes.push_back(entry->second);
    } else {
      nodes.push_back({{.name = voter.node_name, .peer_address = voter.peer_address}});
    }
  }
  std::ranges::sort(nodes, {}, &DirectoryNode::name);
  return nodes;
}

}  // namespace

bool DirectoryPair::has_data_node(std::string_view node_name) const {
  return std::ranges::any_of(voters, [&](const DirectoryVoter& voter) {
    return voter.node_name == node_name && !voter.is_arbiter;
  });
}

std::vector<PairId> FleetDirectory::list_pairs() const {
  std::vector<PairId> pair_ids;
  for (const auto& [pair_id, pair] : pairs) {
    if (!pair.is_deleted) pair_ids.push_back(pair_id);
  }
  std::ranges::stable_sort(pair_ids, {}, [&](PairId pair_id) { return pairs.at(pair_id).name; });
  return pair_ids;
}

std::vector<PairId> FleetDirectory::list_pairs_named(std::string_view pair_name) const {
  std::vector<PairId> pair_ids;
  for (const auto& [pair_id, pair] : pairs) {
    if (!pair.is_deleted && pair.name == pair_name) pair_ids.push_back(pair_id);
  }
  return pair_ids;
}

const DirectoryPair* FleetDirectory::find_pair(PairId pair_id) const {
  const auto entry = pairs.find(pair_id);
  return entry == pairs.end() || entry->second.is_deleted ? nullptr : &entry->second;
}

std::vector<DirectoryNode> FleetDirectory::list_data_nodes(PairId pair_id) const {
  return list_voters(*this, pair_id, /*is_arbiter=*/false);
}

std::vector<DirectoryNode> FleetDirectory::list_arbiters(PairId pair_id) const {
  return list_voters(*this, pair_id, /*is_arbiter=*/true);
}

std::map<std::string, std::vector<PairId>> FleetDirectory::list_databases() const {
  const auto is_deleted = [this](PairId id) {
    return pairs.contains(id) && pairs.at(id).is_deleted;
  };
  std::map<std::string, std::vector<PairId>> live_databases;
  for (const auto& [name, database] : databases) {
    if (std::ranges::none_of(database.list_active_pairs(), is_deleted))
      live_databases[name] = database.pair_ids;
  }
  return live_databases;
}

std::vector<std::string> FleetDirectory::list_client_addresses(PairId pair_id) const {
  std::vector<std::string> addresses;
  for (const DirectoryNode& node : list_data_nodes(pair_id)) {
    if (!node.client_address.empty()) addresses.push_back(node.client_address);
  }
  return addresses;
}

std::vector<DirectoryNode> FleetDirectory::list_nodes() const {
  const auto values = std::views::values(nodes);
  return {values.begin(), values.end()};
}

PairId FleetDirectory::resolve_pair_name(const std::string& pair_name) const {
  for (const PairId pair_id : list_pairs()) {
    if (format_pair_id(pair_id) == pair_name) return pair_id;
  }
  const std::vector<PairId> pair_ids = list_pairs_named(pair_name);
  if (pair_ids.empty()) {
    throw std::runtime_error(
        fmt::format("pair \"{}\" does not exist; see holdfast pair list", pair_name));
  }
  if (pair_ids.size() > 1) {
    throw std::runtime_error(fmt::format(
        "the pairs {} all have the name \"{}\", so no gateway serves it; rename or delete one by "
        "its id",
        fmt::join(pair_ids | std::views::transform(format_pair_id), " and "), pair_name));
  }
  return pair_ids.front();
}

const DirectoryNode& FleetDirectory::get_node(const std::string& node_name) const {
  const auto entry = nodes.find(node_name);
  if (entry == nodes.end()) {
    throw std::runtime_error(
        fmt::format("node \"{}\" is not registered; see holdfast pool list", node_name));
  }
  return entry->second;
}

std::string format_pair_id(PairId pair_id) { return fmt::format("{:016x}", to_integer(pair_id)); }

std::string_view format_node_state(NodeState state) {
  return kStateNames.at(static_cast<std::size_t>(state));
}

EntryChanges list_entry_changes(const FleetDirectory& before, const FleetDirectory& after) {
  EntryChanges changes;
  add_changes(
      changes, before.pairs, after.pairs, [](PairId id) { return "pairs/" + format_pair_id(id); },
      [](const DirectoryPair& pair) { return Json(pair); });
  add_changes(
      changes, before.nodes, after.nodes, [](const auto& name) { return "nodes/" + name; },
      format_node);
  add_changes(
      changes, before.databases, after.databases,
      [](const auto& name) { return "databases/" + name; }, format_database);
  return changes;
}

void apply_entry_changes(FleetDirectory& directory, const EntryChanges& changes) try {
  for (const auto& [name, value] : changes) {
    const std::string key = name.substr(name.find('/') + 1);
    if (name.starts_with("pairs/")) {
      directory.pairs.erase(parse_pair_id(key));
      if (value) parse_json(*value).get_to(directory.pairs[parse_pair_id(key)]);
    } else if (name.starts_with("nodes/")) {
      directory.nodes.erase(key);
      if (value) directory.nodes[key] = parse_node(key, parse_json(*value));
    } else if (name.starts_with("databases/")) {
      directory.databases.erase(key);
      if (value) directory.databases[key] = parse_database(parse_json(*value));
    } else if (value) {
      throw_invalid_directory("unknown entry " + name);
    }
  }
} catch (const Json::exception& error) {
  throw_invalid_directory(error.what());
}

std::string format_directory(const FleetDirectory& directory) {
  Json json{{"format_version", kDirectoryFormatVersion},
            {"pairs", Json::object()},
            {"nodes", Json::object()}};
  for (const auto& [pair_id, pair] : directory.pairs) json["pairs"][format_pair_id(pair_id)] = pair;
  for (const auto& [name, node] : directory.nodes) json["nodes"][name] = format_node(node);
  for (const auto& [name, database] : directory.databases)
    json["databases"][name] = format_database(database);
  return json.dump();
}

FleetDirectory parse_directory(std::string_view text) try {
  const Json json = parse_json(text);
  if (const int version = json.at("format_version"); version != kDirectoryFormatVersion) {
    throw std::runtime_error(fmt::format("the fleet directory has format version {}, expected {}",
                                         version, kDirectoryFormatVersion));
  }
  FleetDirectory directory;
  for (const auto& [pair_id, pair] : json.at("pairs").items()) {
    pair.get_to(directory.pairs[parse_pair_id(pair_id)]);
  }
  for (const auto& [name, node] : json.at("nodes").items()) {
    directory.nodes[name] = parse_node(name, node);
  }
  const Json databases = json.value("databases", Json::object());
  for (const auto& [name, database] : databases.items())
    directory.databases[name] = parse_database(database);
  return directory;
} catch (const Json::exception& error) {
  throw_invalid_directory(error.what());
}

}  // namespace holdfast
