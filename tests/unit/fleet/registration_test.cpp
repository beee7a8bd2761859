#include "fleet/registration.h"

#include <algorithm>

#include "unit/fleet/fleet_fixture.h"

namespace holdfast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class RegistrationTest : public FleetTest {
 protected:
  RegistrationTest() {
    add_nodes({"a", "b", "c", "d"});
    sales = add_pair("sales", 1);
  }

  [[nodiscard]] DirectoryPair make_rename(const std::string& name, std::uint64_t version) const {
    DirectoryPair pair = directory.pairs.at(sales);
    pair.name = name;
    pair.name_version = NameVersion{version};
    pair.record_id.second = version;
    return pair;
  }

  PairId sales{};
};

TEST_F(RegistrationTest, LatestRecordWinsInEveryOrder) {
  const std::vector entries = {make_rename("staging", 1), make_rename("sales", 2),
                               make_rename("staging", 3), make_rename("final", 4)};
  std::vector<std::size_t> order = {0, 1, 2, 3};
  for (bool has_next = true; has_next; has_next = std::ranges::next_permutation(order).found) {
    FleetDirectory rebuilt;
    for (const std::size_t index : order) publish_pair(rebuilt, sales, entries[index]);
    EXPECT_EQ(rebuilt.pairs.at(sales), entries.back());
  }
}

TEST_F(RegistrationTest, RoleChangeLeavesTheDirectoryUnchanged) {
  const FleetDirectory initial_directory = directory;
  change_pair(sales, [](DirectoryPair&) {});
  EXPECT_EQ(directory, initial_directory);
}

TEST_F(RegistrationTest, DeletionIsFinalAndFreesTheNodes) {
  const DirectoryPair later_entry = make_rename("sales", 9);
  change_pair(sales, [](DirectoryPair& pair) { pair.is_deleted = true; });
  publish_pair(directory, sales, later_entry);
  EXPECT_THAT(directory.list_pairs(), IsEmpty());
  EXPECT_EQ(directory.get_node("a").state, NodeState::kRetired);
  create_pair(directory, PairId{7}, "sales", {"a", "b"}, live_nodes);
  EXPECT_EQ(directory.resolve_pair_name("sales"), PairId{7});
}

TEST_F(RegistrationTest, DatabaseReplacesOnlyOneThatHasLostAPair) {
  publish_pair(directory, PairId{7}, {.name = "restored"});
  const DirectoryDatabase original{{sales}};
  const DirectoryDatabase restored{{PairId{7}}};
  publish_database(directory, "rail", original);
  publish_database(directory, "rail", restored);
  EXPECT_EQ(directory.databases.at("rail"), original);

  change_pair(sales, [](DirectoryPair& pair) { pair.is_deleted = true; });
  publish_database(directory, "rail", restored);
  publish_database(directory, "rail", original);
  EXPECT_EQ(directory.databases.at("rail"), restored);
}

TEST_F(RegistrationTest, NameThatTwoPairsClaimResolvesOnlyById) {
  publish_pair(directory, PairId{7}, {.name = "sales"});
  EXPECT_THAT([&] { return directory.resolve_pair_name("sales"); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("0000000000000007")));
  EXPECT_EQ(directory.resolve_pair_name("0000000000000007"), PairId{7});
}

TEST_F(RegistrationTest, ReservedNodeIsACandidateOfOnlyOnePairUntilItRegisters) {
  publish_pair(directory, PairId{7}, {.name = "other"});
  assign_node(directory, "d", sales);
  EXPECT_TRUE(is_reserved(directory, directory.get_node("d")));
  EXPECT_THAT(list_names(list_candidates(directory, sales, "c")), ElementsAre("d"));
  EXPECT_THAT(list_candidates(directory, PairId{7}, {}), IsEmpty());
  add_nodes({"d"});
  EXPECT_THAT(list_names(list_candidates(directory, PairId{7}, {})), ElementsAre("d"));
}

TEST_F(RegistrationTest, MergeKeepsWhatEtcdHasLost) {
  const FleetDirectory snapshot = directory;
  publish_pair(directory, sales, make_rename("final", 1));
  for (const FleetDirectory& fetched : {snapshot, FleetDirectory{}}) {
    const FleetDirectory merged = merge_directories(directory, fetched);
    EXPECT_EQ(merged.pairs, directory.pairs);
    EXPECT_EQ(merged.list_data_nodes(sales), directory.list_data_nodes(sales));
  }
  change_pair(sales, [](DirectoryPair& pair) { pair.is_deleted = true; });
  EXPECT_THAT(merge_directories(directory, snapshot).list_pairs(), IsEmpty());
}

TEST_F(RegistrationTest, MergeGivesANameToThePairOfANewFleet) {
  FleetDirectory fetched;
  publish_pair(fetched, PairId{7}, {.name = "sales"});
  EXPECT_THAT(merge_directories(directory, fetched).list_pairs(), ElementsAre(PairId{7}));
}

}  // namespace
}  // namespace holdfast
