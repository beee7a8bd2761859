#include "fleet/replacement.h"

#include "unit/fleet/fleet_fixture.h"

namespace holdfast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kReplacementDelay = 60s;
constexpr PairId kPairId{1};

class ReplacementTest : public FleetTest {
 protected:
  ReplacementTest() {
    add_node({.name = "a", .zone = "1"});
    add_node({.name = "b", .zone = "2"});
    add_node({.name = "c", .zone = "3", .is_spare_host = true});
    add_pair("sales", 1);
  }

  void add_data_node(const std::string& name) {
    change_pair(kPairId, [&](DirectoryPair& pair) { pair.voters.push_back({name}); });
  }

  void repair_pair(const PairView& view) {
    const std::optional<Repair> repair = select_repair(directory, view, kReplacementDelay);
    if (!repair) return;
    if (repair->needs_node) {
      const auto node = choose_replacement(directory, kPairId, *repair, live_nodes);
      if (!node) return;
      add_data_node(node->name);
    }
    if (repair->node_to_retire) retire_node(kPairId, *repair->node_to_retire);
  }
};

TEST_F(ReplacementTest, ReinstatedNodeNeverStaysInTheZoneOfAnother) {
  add_node({.name = "d", .zone = "1"});
  add_data_node("d");
  EXPECT_THAT(list_names(list_preferred_members(directory, {kPairId, "a", "d"}, "d")),
              ElementsAre("b", "c"));
  repair_pair({kPairId, "a", "b", {{"b", 0s}, {"c", 1s}, {"d", 0s}}});
  EXPECT_THAT(list_pair("sales"), ElementsAre("a", "b", "c"));
}

TEST_F(ReplacementTest, SurplusIsRetiredOnlyWhenEverySpareHasBeenWatched) {
  add_nodes({"d"});
  add_data_node("d");
  repair_pair({kPairId, "a", "b", {{"b", 0s}, {"c", 10ms}}});
  repair_pair({kPairId, "a", "b", {{"b", 0s}, {"c", 10ms}, {"d", 1s}}});
  EXPECT_THAT(list_pair("sales"), ElementsAre("a", "b", "c"));
}

TEST_F(ReplacementTest, SelectsOnlyNonMembersThatWereSilentLongEnough) {
  struct TestCase {
    std::string name;
    std::optional<std::string> standby_name;
    std::map<std::string, Duration> silences_by_peer;
    std::optional<Repair> expected_repair;
  };
  const TestCase test_cases[] = {
      {"briefly away", "b", {{"b", 0s}, {"c", 59s}}, {}},
      {"lost spare", "b", {{"b", 0s}, {"c", 60s}}, Repair{"c", true}},
      {"silent member", "b", {{"b", 99s}, {"c", 0s}}, {}},
      {"just joined", "b", {{"b", 0s}}, {}},
      {"no standby, but one is catching up", {}, {{"b", 9s}, {"c", 0s}}, {}},
      {"no standby for a moment", {}, {{"b", 4s}, {"c", 9s}}, {}},
      {"no standby", {}, {{"b", 5s}, {"c", 9s}}, Repair{"c", true}},
  };
  for (const TestCase& test_case : test_cases) {
    const PairView view{kPairId, "a", test_case.standby_name, test_case.silences_by_peer};
    EXPECT_EQ(select_repair(directory, view, kReplacementDelay), test_case.expected_repair)
        << test_case.name;
  }
}

TEST_F(ReplacementTest, KeepsALostNodeUntilALiveOneFitsTheZones) {
  const PairView view{kPairId, "a", "b", {{"c", 60s}}};
  add_node({.name = "conflicting", .zone = "2"});
  add_node({.name = "d", .zone = "3"});
  live_nodes.erase("d");
  repair_pair(view);
  EXPECT_THAT(list_pair("sales"), ElementsAre("a", "b", "c"));

  live_nodes.insert("d");
  repair_pair(view);
  repair_pair(view);
  EXPECT_THAT(list_pair("sales"), ElementsAre("a", "b", "d"));
  EXPECT_EQ(directory.get_node("c").state, NodeState::kRetired);
}

TEST_F(ReplacementTest, ReplacesANodeWithOneOfTheSameKind) {
  add_node({.name = "d", .is_spare_host = true});
  add_node({.name = "e"});
  EXPECT_THAT(list_names(list_candidates(directory, kPairId, "b")), ElementsAre("e", "d"));
  EXPECT_THAT(list_names(list_candidates(directory, kPairId, "c")), ElementsAre("d", "e"));
}

TEST_F(ReplacementTest, FillsThePlaceOfARemovedNodeAtOnce) {
  add_nodes({"d"});
  retire_node(kPairId, "c");
  directory.nodes.erase("c");
  repair_pair({kPairId, "a", "b"});
  EXPECT_THAT(list_pair("sales"), ElementsAre("a", "b", "d"));
}

TEST_F(ReplacementTest, RetiresTheSurplusAfterAReplacedNodeWasAdmitted) {
  add_nodes({"d"});
  repair_pair({kPairId, "a", "b", {{"c", 60s}}});
  add_data_node("c");
  repair_pair({kPairId, "b", {}, {{"a", 1s}}});
  EXPECT_THAT(list_pair("sales"), ElementsAre("a", "b", "c", "d"));
  repair_pair({kPairId, "b", "c", {{"a", 1s}}});
  EXPECT_THAT(list_pair("sales"), ElementsAre("b", "c", "d"));
}

TEST_F(ReplacementTest, OneMemberOnASpareHostAtATimeGivesUpItsRole) {
  const auto list_preferred = [&](const PairView& view, const std::string& node_name) {
    return list_names(list_preferred_members(directory, view, node_name));
  };
  EXPECT_THAT(list_preferred({kPairId, "a", "b"}, "c"), IsEmpty());
  EXPECT_THAT(list_preferred({kPairId, "a", "c"}, "a"), IsEmpty());
  EXPECT_THAT(list_preferred({kPairId, "c", {}}, "c"), IsEmpty());
  EXPECT_THAT(list_preferred({kPairId, "a", "c"}, "c"), ElementsAre("b"));
  EXPECT_THAT(list_preferred({kPairId, "c", "a"}, "c"), ElementsAre("b"));

  add_node({.name = "a", .zone = "1", .is_spare_host = true});
  EXPECT_THAT(list_preferred({kPairId, "c", "a"}, "c"), IsEmpty());
  EXPECT_THAT(list_preferred({kPairId, "c", "a"}, "a"), ElementsAre("b"));
}

}  // namespace
}  // namespace holdfast
