#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "unit/fleet/fleet_fixture.h"

namespace holdfast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class PlacementTest : public FleetTest {
 protected:
  PlacementTest() { add_node({.name = "x", .is_dedicated_arbiter = true}); }

  std::vector<std::string> choose_arbiters(PairId pair_id) {
    change_pair(pair_id, [&](DirectoryPair& pair) {
      pair.voters =
          choose_voters(directory, pair_id, directory.list_data_nodes(pair_id), live_nodes).value();
    });
    return list_names(directory.list_arbiters(pair_id));
  }

  void expect_refusal(const std::function<void()>& change, const std::string& expected_text) {
    const FleetDirectory initial_directory = directory;
    EXPECT_THAT(change, testing::ThrowsMessage<std::runtime_error>(HasSubstr(expected_text)));
    EXPECT_EQ(directory, initial_directory);
  }
};

TEST_F(PlacementTest, StoredFormKeepsEveryField) {
  add_node({"a", "client:1", "peer:2", "status:3", "machine", "zone", true});
  add_nodes({"b", "c", "d"});
  add_pair("sales", 1);
  retire_node(PairId{1}, "b");
  EXPECT_EQ(parse_directory(format_directory(directory)), directory);
  expect_refusal([] { parse_directory(R"({"format_version": 9})"); }, "format version 9");
  expect_refusal([] { parse_directory("[]"); }, "the fleet directory is invalid");
}

TEST_F(PlacementTest, CreatesPairsFromLiveNodesUntilThePoolIsEmpty) {
  add_nodes({"a", "b", "c", "d", "e", "f"});
  live_nodes.erase("b");
  add_pair("first", 1);
  EXPECT_THAT(list_pair("first"), ElementsAre("a", "c", "d"));
  expect_refusal([&] { add_pair("first", 0); }, "already exists");
  expect_refusal([&] { add_pair("second", 1); }, "the pool has 2");
  add_pair("second", 0);
  EXPECT_THAT(list_pair("second"), ElementsAre("e", "f"));
}

TEST_F(PlacementTest, AtMostOneArbiterCanBeAPrimary) {
  live_nodes.erase("x");
  add_nodes({"a", "b", "c", "d", "e", "f", "g", "h", "i"});
  const std::array pair_ids{add_pair("east", 1), add_pair("north", 1), add_pair("west", 1)};
  change_pair(pair_ids[0], [](DirectoryPair& pair) {
    std::erase_if(pair.voters, std::mem_fn(&DirectoryVoter::is_arbiter));
    pair.voters.insert(pair.voters.end(), {{"d", "", true}, {"g", "", true}});
  });
  for (const PairId pair_id : pair_ids) {
    const std::vector<std::string> names = choose_arbiters(pair_id);
    ASSERT_EQ(names.size(), 2U);
    EXPECT_EQ(directory.get_node(names[0]).pair_id, directory.get_node(names[1]).pair_id);
    EXPECT_EQ(choose_arbiters(pair_id), names);
  }
}

// Two pairs without spares have three voters each, and more have five.
TEST_F(PlacementTest, ArbitersFollowTheRolesIfNoFixedChoiceSurvivesTheLossOfAllPrimaries) {
  live_nodes.erase("x");
  std::vector<PairId> pair_ids;
  add_nodes({"0a", "0b", "1a", "1b"});
  pair_ids = {add_pair("p0", 0), add_pair("p1", 0)};
  for (int pair_count = 2; pair_count <= 4; ++pair_count) {
    for (unsigned roles = 0; roles < 1U << pair_count; ++roles) {
      NodeNames primary_names;
      for (int index = 0; index < pair_count; ++index)
        primary_names.insert(fmt::format("{}{}", index, (roles >> index) % 2 == 0 ? 'a' : 'b'));
      for (const PairId pair_id : pair_ids) {
        const auto choose = [&] {
          return choose_voters(directory, pair_id, directory.list_data_nodes(pair_id), live_nodes,
                               primary_names)
              .value();
        };
        const std::vector<DirectoryVoter> voters = choose();
        EXPECT_TRUE(depends_on_roles(directory, pair_id, voters));
        EXPECT_TRUE(survives_loss_of_primaries(voters, primary_names));
        change_pair(pair_id, [&](DirectoryPair& pair) { pair.voters = voters; });
        EXPECT_THAT(choose(), testing::UnorderedElementsAreArray(voters));
      }
    }
    add_nodes({fmt::format("{}a", pair_count), fmt::format("{}b", pair_count)});
    pair_ids.push_back(add_pair(fmt::format("p{}", pair_count), 0));
  }
}

TEST_F(PlacementTest, RefusesNodesThatShareAMachineOrAZone) {
  add_node({.name = "a", .machine = "m1", .zone = "east"});
  add_node({.name = "b", .machine = "m1", .zone = "east"});
  add_node({.name = "c", .machine = "m2", .zone = "east"});
  expect_refusal([&] { add_pair("sales", 0); }, "the pool has 1");
  const auto create_from = [&](const std::vector<std::string>& names) {
    return [this, names] { create_pair(directory, PairId{1}, "sales", names, live_nodes); };
  };
  expect_refusal(create_from({"a", "b"}), "share machine \"m1\"");
  expect_refusal(create_from({"a", "c"}), "share zone \"east\"");
  expect_refusal(create_from({"a", "a"}), "at least 2 different nodes");
  expect_refusal(create_from({"a", "z"}), "\"z\" is not registered");
}

TEST_F(PlacementTest, RefusesToMoveANodeToTheMachineOfItsPeer) {
  add_nodes({"a", "b"});
  add_pair("sales", 0);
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
    const PairId pair_id = add_pair(name, 1);
    const std::vector<DirectoryNode> nodes = directory.list_data_nodes(pair_id);
    EXPECT_EQ(std::ranges::count(nodes, true, &DirectoryNode::is_spare_host), 1) << name;
    EXPECT_EQ(std::set({nodes[0].zone, nodes[1].zone, nodes[2].zone}).size(), 3) << name;
    EXPECT_EQ(directory.list_arbiters(pair_id).size(), 2) << name;
  }
  EXPECT_EQ(
      std::ranges::count(directory.list_nodes(), NodeState::kUnassigned, &DirectoryNode::state), 0);
}

TEST_F(PlacementTest, ExceedsTheCapacityOfAMachineOnlyAsALastResort) {
  add_nodes({"a", "b", "c", "d", "e"});
  for (const char* name : {"s1", "s2"})
    add_node({.name = name, .machine = "host", .is_spare_host = true, .machine_capacity = 1});
  add_pair("first", 1);
  const PairId pair_id = add_pair("second", 1);
  EXPECT_THAT(list_pair("first"), ElementsAre("a", "b", "s1"));
  EXPECT_THAT(list_pair("second"), ElementsAre("c", "d", "e"));
  EXPECT_THAT(list_names(list_candidates(directory, pair_id, "e")), ElementsAre("s2"));
}

TEST_F(PlacementTest, RefusesAPairOnTwoMachines) {
  add_nodes({"a", "b"});
  add_node({.name = "x", .machine = "a", .is_dedicated_arbiter = true});
  expect_refusal([&] { add_pair("sales", 0); }, "needs a voter on a third machine");
}

TEST_F(PlacementTest, ChoosesFiveVotersOrThree) {
  add_nodes({"a", "b", "c", "d", "e"});
  const PairId pair_id = add_pair("sales", 0);
  EXPECT_THAT(choose_arbiters(pair_id), ElementsAre("c", "d", "x"));
  live_nodes.erase("c");
  EXPECT_THAT(choose_arbiters(pair_id), ElementsAre("d", "e", "x"));
  live_nodes.insert("c");
  EXPECT_THAT(choose_arbiters(pair_id), ElementsAre("d", "e", "x"));
  live_nodes = {"e", "x"};
  EXPECT_THAT(choose_arbiters(pair_id), ElementsAre("x"));
}

TEST_F(PlacementTest, PutsAtMostTwoVotersIntoAZone) {
  for (const std::string name : {"a", "b", "c"}) add_node({.name = name, .zone = name});
  for (const char* name : {"x", "y"})
    add_node({.name = name, .zone = "a", .is_dedicated_arbiter = true});
  const PairId pair_id = add_pair("sales", 1);
  EXPECT_THAT(choose_arbiters(pair_id), IsEmpty());
  add_node({.name = "z", .zone = "b"});
  EXPECT_THAT(choose_arbiters(pair_id), ElementsAre("x", "z"));
  add_nodes({"without_zone"});
  EXPECT_THAT(choose_arbiters(pair_id), ElementsAre("x", "z"));
}

TEST_F(PlacementTest, NodeWithDataReturnsOnlyToItsOwnPairUntilItIsEmptied) {
  add_nodes({"a", "b", "c", "d"});
  add_pair("first", 0);
  add_pair("second", 0);
  retire_node(PairId{1}, "b");
  register_node(directory, {.name = "b", .machine = "b"}, {.has_data = true, .pair_id = PairId{1}});
  register_node(directory, {.name = "unknown", .machine = "unknown"}, {.has_data = true});
  EXPECT_THAT(list_names(list_candidates(directory, PairId{1}, {})), ElementsAre("b"));
  EXPECT_THAT(list_candidates(directory, PairId{2}, "d"), IsEmpty());
  expect_refusal([&] { create_pair(directory, PairId{3}, "third", {"b", "unknown"}, live_nodes); },
                 "holds the data of pair \"first\"");

  add_nodes({"b"});
  EXPECT_THAT(list_names(list_candidates(directory, PairId{2}, "d")), ElementsAre("b"));
}

}  // namespace
}  // namespace holdfast
