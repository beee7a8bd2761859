// Renames, deletions and changes of voters.

#include "simulation/suite/sales_fixture.h"

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using ::testing::ElementsAre;

class RecordChangeTest : public SalesFixture {
 protected:
  bool change_record(const SimulatedNode& node, const RecordChange& change) {
    return std::holds_alternative<RecordReply>(cluster.change_record(node, change));
  }
};

TEST_P(RecordChangeTest, RenameDuringATakeoverKeepsBoth) {
  cluster.world.voter_faults.max_request_delay = milliseconds(20);
  primary->kill_process();
  ASSERT_TRUE(change_record(*cluster.pair.arbiters.front(), PairRename{"other", NameVersion{1}}));
  run_monitored(seconds(1));  // The rename ends the sessions.
  commit_sale(2);
  EXPECT_EQ(get_configuration().name, "other");
  EXPECT_EQ(get_configuration().primary.node_name, standby->get_name());
}

TEST_P(RecordChangeTest, MemberContinuesIfItsPartnerDiesDuringARename) {
  (GetParam() % 2 == 0 ? primary : standby)->cut_power();
  ASSERT_TRUE(change_record(*spare, PairRename{"other", NameVersion{1}}));
  commit_sale(2);
  EXPECT_THAT(list_sales(), ElementsAre(1, 2));
}

TEST_P(RecordChangeTest, NothingIsChosenBeforeAQuorumHasSynced) {
  for (SimulatedNode* node : cluster.pair.list_voters())
    node->set_disk_stalled(node != primary && node != standby);
  EXPECT_FALSE(change_record(*primary, PairRename{"other", NameVersion{1}}));
  spare->set_disk_stalled(false);
  EXPECT_TRUE(change_record(*primary, PairRename{"other", NameVersion{1}}));
}

TEST_P(RecordChangeTest, PairThatWasDeletedWhileItsMembersWereDownNeverServes) {
  SimulatedNode& arbiter = *cluster.pair.arbiters.front();
  for (const auto& node : cluster.pair.nodes) node->kill_process();
  EXPECT_FALSE(change_record(arbiter, PairDeletion{}));
  spare->start_process();
  ASSERT_TRUE(change_record(arbiter, PairDeletion{}));
  arbiter.cut_power();
  spare->cut_power();
  primary->start_process();
  standby->start_process();
  run_monitored(seconds(5));
  EXPECT_EQ(primary->get_status()->activity, "no replica");
  EXPECT_FALSE(change_record(*primary, PairRename{"other", NameVersion{1}}));
}

TEST_P(RecordChangeTest, AddedVotersTakePartInATakeover) {
  VoterChange removal;
  VoterChange addition;
  for (const auto& arbiter : cluster.pair.arbiters) {
    arbiter->cut_power();
    arbiter->disk_content = {};
    removal.removed_node_names.push_back(arbiter->get_name());
    addition.added_voters.push_back({arbiter->get_name(), arbiter->get_peer_address(), true});
  }
  run_monitored(seconds(1));
  ASSERT_TRUE(change_record(*primary, removal));
  ASSERT_TRUE(change_record(*primary, addition));
  // Until they answer, they do not raise the quorum.
  primary->kill_process();
  commit_sale(2);
  cluster.start_nodes();
  ASSERT_TRUE(cluster.wait_until_healthy());
  cluster.pair.find_node(Role::kSpare)->cut_power();
  cluster.pair.find_node(Role::kPrimary)->cut_power();
  EXPECT_THAT(list_sales(), ElementsAre(1, 2));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RecordChangeTest, ::testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace holdfast::testing
