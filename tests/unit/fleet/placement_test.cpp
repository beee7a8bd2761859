#include <fmt/core.h>

#include "unit/fleet/fleet_fixture.h"

namespace holdfast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class PlacementTest : public FleetTest {
 protected:
  void expect_refusal(const std::function<void()>& change, const std::string& expected_text) {
    const FleetDirectory initial_directory = directory;
    EXPECT_THAT(change, testing::ThrowsMessage<std::runtime_error>(HasSubstr(expected_text)));
    EXPECT_EQ(directory, initial_directory);
  }
};

TEST_F(PlacementTest, StoredFormKeepsEveryField) {
  add_node({"a", "client:1", "peer:2", "status:3", "machine", "zone", true});
  add_nodes({"b", "c", "d"});
  create_pair(directory, "sales", 1, live_nodes);
  retire_node(directory, "b");
  EXPECT_EQ(parse_directory(format_directory(directory)), directory);
  expect_refusal([] { parse_directory(R"({"format_version": 9})"); }, "format version 9");
  expect_refusal([] { parse_directory("[]"); }, "the fleet directory is invalid");
}

TEST_F(PlacementTest, CreatesPairsFromLiveNodesUntilThePoolIsEmpty) {
  add_nodes({"a", "b", "c", "d", "e", "f"});
  live_nodes.erase("b");
  create_pair(directory, "first", 1, live_nodes);
  EXPECT_THAT(list_pair("first"), ElementsAre("a", "c", "d"));
  expect_refusal([&] { create_pair(directory, "first", 0, live_nodes); }, "already exists");
  expect_refusal([&] { create_pair(directory, "second", 1, live_nodes); }, "the pool has 2");
  create_pair(directory, "second", 0, live_nodes);
  EXPECT_THAT(list_pair("second"), ElementsAre("e", "f"));
}

TEST_F(PlacementTest, RefusesNodesThatShareAMachineOrAZone) {
  add_node({.name = "a", .machine = "m1", .zone = "east"});
  add_node({.name = "b", .machine = "m1", .zone = "east"});
  add_node({.name = "c", .machine = "m2", .zone = "east"});
  expect_refusal([&] { create_pair(directory, "sales", 0, live_nodes); }, "the pool has 1");
  const auto create_from = [&](const std::vector<std::string>& names) {
    return [this, names] { create_pair_from_nodes(directory, "sales", names); };
  };
  expect_refusal(create_from({"a", "b"}), "share machine \"m1\"");
  expect_refusal(create_from({"a", "c"}), "share zone \"east\"");
  expect_refusal(create_from({"a", "a"}), "at least 2 different nodes");
  expect_refusal(create_from({"a", "z"}), "\"z\" is not registered");
}

TEST_F(PlacementTest, RefusesToMoveANodeToTheMachineOfItsPeer) {
  add_nodes({"a", "b"});
  create_pair(directory, "sales", 0, live_nodes);
  expect_refusal([&] { add_node({.name = "b", .machine = "a"}); }, "share machine \"a\"");
  add_node({.name = "b", .machine = "new"});
  EXPECT_THAT(list_pair("sales"), ElementsAre("a", "b"));
}

TEST_F(PlacementTest, UsesEveryNodeOfAFleetWithSharedSpareHosts) {
  constexpr int kPairCount = 64;
  constexpr int kZoneCount = 4;
  constexpr int kSpareHostCount = 8;
  for (int index = 0; index < 2 * kPairCount; ++index) {
    add_node({.name = fmt::format("node{}", index), .zone = std::to_string(index % kZoneCount)});
  }
  for (int index = 0; index < kPairCount; ++index) {
    add_node({.name = fmt::format("spare{}", index),
              .machine = fmt::format("host{}", index % kSpareHostCount),
              .zone = std::to_string(index % kZoneCount),
              .is_spare_host = true});
  }
  for (int index = 0; index < kPairCount; ++index) {
    const std::string name = fmt::format("pair{}", index);
    create_pair(directory, name, 1, live_nodes);
    const std::vector<DirectoryNode> nodes = directory.list_pair_nodes(name);
    EXPECT_EQ(std::ranges::count(nodes, true, &DirectoryNode::is_spare_host), 1) << name;
    EXPECT_EQ(std::set({nodes[0].zone, nodes[1].zone, nodes[2].zone}).size(), 3) << name;
  }
  EXPECT_THAT(directory.list_unassigned_nodes(), IsEmpty());
}

TEST_F(PlacementTest, NodeWithDataReturnsOnlyToItsOwnPairUntilItIsEmptied) {
  add_nodes({"a", "b", "c", "d"});
  create_pair(directory, "first", 0, live_nodes);
  create_pair(directory, "second", 0, live_nodes);
  retire_node(directory, "b");
  register_node(directory, {.name = "b", .machine = "b"}, /*has_data=*/true);
  register_node(directory, {.name = "unknown", .machine = "unknown"}, /*has_data=*/true);
  EXPECT_THAT(list_names(list_candidates(directory, "first", {})), ElementsAre("b"));
  EXPECT_THAT(list_candidates(directory, "second", "d"), IsEmpty());
  expect_refusal([&] { create_pair_from_nodes(directory, "third", {"b", "unknown"}); },
                 "holds the data of pair \"first\"");

  add_nodes({"b"});
  EXPECT_THAT(list_names(list_candidates(directory, "second", "d")), ElementsAre("b"));
}

}  // namespace
}  // namespace holdfast
