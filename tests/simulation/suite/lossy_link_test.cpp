// A member whose network has had delays must not replace a healthy partner.

#include "simulation/simulation.h"
#include "simulation/suite/sales_fixture.h"

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Each test starts with a transaction that holds the uncommitted sale 2.
class LossyLinkTest : public SalesFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(SalesFixture::SetUp());
    client.emplace(cluster, "agent");
    client->run_query("BEGIN; INSERT INTO sales VALUES (2)");
    run_monitored(milliseconds(1000 + 7 * GetParam()));
  }

  // Like one retransmission timeout. The link works again afterwards.
  void delay_link_to_spare(const SimulatedNode& member) {
    network.cut_two_way(member.get_name(), spare->get_name());
    run_monitored(milliseconds(200));
    network.heal_all();
    run_monitored(milliseconds(500));
  }

  void delay_links_to_arbiters(const SimulatedNode& member) {
    for (const auto& arbiter : cluster.pair.arbiters)
      network.cut_two_way(member.get_name(), arbiter->get_name());
    run_monitored(milliseconds(200));
    network.heal_all();
  }

  // Afterwards the link works again, but its delays still count against `member`.
  void cause_packet_loss(const SimulatedNode& member) {
    cluster.world.voter_faults.isolates_all_hosts = true;  // The roles stay during the loss.
    network.set_link_faults(member.get_name(), {.loss_probability = 0.15});
    run_monitored(seconds(4));
    network.set_link_faults(member.get_name(), {});
    run_monitored(seconds(2));
    cluster.world.voter_faults.isolates_all_hosts = false;
  }

  // The members lose each other, and `member` reaches the voters only after `delay`.
  void cut_members_with_late_write(const SimulatedNode& member, Duration delay) {
    network.cut_two_way(primary->get_name(), standby->get_name());
    cluster.world.voter_faults.isolated_hosts = {member.get_name()};
    run_monitored(delay);
    cluster.world.voter_faults.isolated_hosts.clear();
    run_monitored(seconds(2));
  }

  void expect_read_within(Duration limit) {
    const TimePoint start_time = cluster.world.clock.get_time();
    EXPECT_EQ(client->run_query("SELECT 1").command_tag, "SELECT 1");
    EXPECT_LE(cluster.world.clock.get_time() - start_time, limit);
  }

  void expect_commit_within(Duration limit) {
    const TimePoint start_time = cluster.world.clock.get_time();
    EXPECT_EQ(client->run_query("COMMIT").command_tag, "COMMIT");
    EXPECT_LE(cluster.world.clock.get_time() - start_time, limit);
  }

  SimulatedNetwork& network = cluster.world.network;
  std::optional<BlockingClient> client;
};

TEST_P(LossyLinkTest, PrimaryWithDelaysLosesAlthoughItNoticesTheCutFirst) {
  delay_link_to_spare(*primary);
  network.cut_one_way(standby->get_name(), primary->get_name());
  expect_commit_within(milliseconds(500));
  EXPECT_EQ(get_configuration().primary.node_name, standby->get_name());
}

TEST_P(LossyLinkTest, StandbyWithDelaysLosesAlthoughItNoticesTheCutFirst) {
  delay_link_to_spare(*standby);
  network.cut_one_way(primary->get_name(), standby->get_name());
  expect_commit_within(milliseconds(500));
  EXPECT_EQ(get_configuration().primary.node_name, primary->get_name());
}

TEST_P(LossyLinkTest, StandbyWithDelaysReplacesAPausedPrimaryAtOnce) {
  delay_link_to_spare(*standby);
  primary->set_paused(true);
  expect_commit_within(milliseconds(350));
}

TEST_P(LossyLinkTest, PauseOfTheSpareCountsAgainstNeitherMember) {
  spare->set_paused(true);
  run_monitored(milliseconds(600));
  spare->set_paused(false);
  run_monitored(milliseconds(500));
  network.cut_two_way(primary->get_name(), standby->get_name());
  expect_commit_within(milliseconds(350));
}

TEST_P(LossyLinkTest, MemberWithDelaysContinuesIfItsPartnerCannot) {
  delay_link_to_spare(*standby);
  network.cut_two_way(primary->get_name(), standby->get_name());
  cluster.world.voter_faults.isolated_hosts.insert(primary->get_name());
  expect_commit_within(seconds(1));
}

TEST_P(LossyLinkTest, MemberWithDelaysWinsIfTheSpareCannotFollowItsPartner) {
  delay_link_to_spare(*primary);
  network.set_link_faults(standby->get_name(), {.drops_inbound_syns = true});
  network.cut_one_way(primary->get_name(), standby->get_name());
  expect_commit_within(seconds(1));
  EXPECT_EQ(get_configuration().primary.node_name, primary->get_name());
}

TEST_P(LossyLinkTest, MemberThatLosesBothNodesLeavesTimeToASlowPartner) {
  network.cut_two_way(primary->get_name(), standby->get_name());
  network.cut_two_way(primary->get_name(), spare->get_name());
  standby->set_paused(true);
  run_monitored(milliseconds(900));
  standby->set_paused(false);
  expect_commit_within(milliseconds(500));
  EXPECT_EQ(get_configuration().primary.node_name, standby->get_name());
}

// No quorum answers at first. The healthy link has a delay by chance.
TEST_P(LossyLinkTest, MemberThatLosesBothNodesLeavesTimeAfterAQuorumOutage) {
  network.cut_two_way(standby->get_name(), spare->get_name());
  run_monitored(milliseconds(80));
  network.heal_all();
  run_monitored(milliseconds(120));
  auto& isolated_hosts = cluster.world.voter_faults.isolated_hosts;
  isolated_hosts = {primary->get_name(), standby->get_name()};
  network.cut_two_way(primary->get_name(), standby->get_name());
  network.cut_two_way(primary->get_name(), spare->get_name());
  run_monitored(seconds(2));
  isolated_hosts.erase(primary->get_name());
  run_monitored(milliseconds(600));
  isolated_hosts.clear();
  expect_commit_within(milliseconds(500));
  EXPECT_EQ(get_configuration().primary.node_name, standby->get_name());
}

TEST_P(LossyLinkTest, SpareLeavesAPrimaryThatAsksForItButDoesNotHearIt) {
  auto& isolated_hosts = cluster.world.voter_faults.isolated_hosts;
  isolated_hosts = {standby->get_name()};
  network.cut_one_way(standby->get_name(), primary->get_name());
  run_monitored(milliseconds(100));
  network.cut_one_way(spare->get_name(), primary->get_name());
  run_monitored(milliseconds(700));
  isolated_hosts.clear();
  expect_commit_within(milliseconds(300));
}

TEST_P(LossyLinkTest, StandbyTakesOverWhenOnlyItsAcknowledgementsAreStuck) {
  delay_link_to_spare(*primary);
  network.stall_connections(standby->get_name(), primary->get_name(), standby->get_name());
  expect_commit_within(milliseconds(500));
  EXPECT_EQ(get_configuration().primary.node_name, standby->get_name());
}

TEST_P(LossyLinkTest, PrimaryWithDelaysDoesNotReclaimAHandoverThatItCannotDrain) {
  delay_link_to_spare(*primary);
  network.stall_connections(standby->get_name(), primary->get_name(), standby->get_name());
  ASSERT_TRUE(primary->start_switchover());
  expect_commit_within(milliseconds(500));
  EXPECT_EQ(get_configuration().primary.node_name, standby->get_name());
}

TEST_P(LossyLinkTest, StuckStatusesReplaceOnlyAPrimaryWithDelays) {
  network.stall_connections(primary->get_name(), standby->get_name(), standby->get_name());
  run_monitored(seconds(2));
  EXPECT_EQ(get_configuration().primary.node_name, primary->get_name());
  delay_link_to_spare(*primary);
  network.stall_connections(primary->get_name(), standby->get_name(), standby->get_name());
  run_monitored(seconds(1));
  EXPECT_EQ(get_configuration().primary.node_name, standby->get_name());
}

TEST_P(LossyLinkTest, ClientThatDropsLargeRepliesChangesNoRole) {
  const Epoch epoch = get_configuration().epoch;
  client->run_query("INSERT INTO sales SELECT generate_series(3, 300); COMMIT");
  network.set_link_faults("agent", {.max_message_size = 1500});
  EXPECT_EQ(client->run_query("SELECT id FROM sales").command_tag, "");
  EXPECT_EQ(get_configuration().epoch, epoch);
}

// The mirror stream omits a cursor's rows, so only the client's connection has a large message.
TEST_P(LossyLinkTest, PrimaryThatDropsOnlyALargeReplyIsReplaced) {
  client->run_query("INSERT INTO sales SELECT generate_series(3, 300); COMMIT");
  client->run_query("BEGIN; DECLARE all_sales CURSOR FOR SELECT id FROM sales");
  client->run_query("FETCH all_sales");
  run_monitored(seconds(1));
  network.set_link_faults(primary->get_name(), {.max_message_size = 1500});
  const TimePoint start_time = cluster.world.clock.get_time();
  EXPECT_EQ(client->run_query("FETCH 200 FROM all_sales").command_tag, "FETCH 200");
  EXPECT_LE(cluster.world.clock.get_time() - start_time, seconds(3));
}

TEST_P(LossyLinkTest, PrimaryWithLossyClientsEvictsACutOffStandbyInAPairWithoutASpare) {
  remove_spare();
  cause_packet_loss(*primary);
  network.cut_two_way(standby->get_name(), primary->get_name());
  network.cut_two_way(standby->get_name(), "agent");
  run_monitored(seconds(1));
  EXPECT_EQ(get_configuration().primary.node_name, primary->get_name());
}

TEST_P(LossyLinkTest, PrimaryWithLossyClientsSoonEvictsASilentStandbyInAPairWithoutASpare) {
  remove_spare();
  cause_packet_loss(*primary);
  standby->set_paused(true);
  expect_read_within(seconds(1));
}

TEST_P(LossyLinkTest, StandbyWithLossyClientsTakesOverSoonAfterAQuorumOutageInAPairWithoutASpare) {
  remove_spare();
  cause_packet_loss(*standby);
  primary->set_paused(true);
  cluster.world.voter_faults.isolated_hosts = {standby->get_name()};
  run_monitored(seconds(2));
  cluster.world.voter_faults.isolated_hosts.clear();
  expect_read_within(seconds(1));
}

TEST_P(LossyLinkTest, MemberWithoutClientsLeavesTimeForAQuorumOutageInAPairWithoutASpare) {
  remove_spare();
  network.cut_two_way(standby->get_name(), "agent");
  cut_members_with_late_write(*primary, seconds(2));
  EXPECT_EQ(get_configuration().primary.node_name, primary->get_name());
}

TEST_P(LossyLinkTest, MemberThatHasLostAClientGivesWayInAPairWithoutASpare) {
  remove_spare();
  const BlockingClient other_client(cluster, "other");
  run_monitored(seconds(1));
  network.cut_two_way(primary->get_name(), "agent");
  cut_members_with_late_write(*standby, milliseconds(750));
  EXPECT_EQ(get_configuration().primary.node_name, standby->get_name());
}

// The client's last heartbeat may arrive after the partner's.
TEST_P(LossyLinkTest, MemberThatLosesAClientWithItsPartnerGivesWayInAPairWithoutASpare) {
  remove_spare();
  const BlockingClient other_client(cluster, "other");
  for (int delay_ms = 0; delay_ms < 100; delay_ms += 5) {
    network.heal_all();
    cluster.world.clock.run_for(milliseconds(4000 + delay_ms));
    ASSERT_TRUE(standby->get_status()->is_in_sync);
    network.cut_two_way(standby->get_name(), "agent");
    cut_members_with_late_write(*primary, milliseconds(400));
    ASSERT_EQ(get_configuration().primary.node_name, primary->get_name());
  }
}

TEST_P(LossyLinkTest, EarlierLossDoesNotDelayAStandbyInAPairWithoutASpare) {
  remove_spare();
  cause_packet_loss(*standby);
  if (GetParam() % 2 == 0) {
    delay_links_to_arbiters(*standby);
    run_monitored(seconds(2));
  }
  network.cut_one_way(primary->get_name(), standby->get_name());
  network.cut_one_way(primary->get_name(), "agent");
  run_monitored(seconds(2));
  EXPECT_EQ(get_configuration().primary.node_name, standby->get_name());
}

TEST_P(LossyLinkTest, ForgottenLossDoesNotDelayAStandbyInAPairWithoutASpare) {
  remove_spare();
  cause_packet_loss(*standby);
  cluster.world.clock.run_for(seconds(10));
  network.cut_one_way(primary->get_name(), standby->get_name());
  network.cut_one_way(primary->get_name(), "agent");
  run_monitored(seconds(2));
  EXPECT_EQ(get_configuration().primary.node_name, standby->get_name());
}

TEST_P(LossyLinkTest, StandbyWithoutClientsTakesOverWhenOneReturnsInAPairWithoutASpare) {
  remove_spare();
  primary->set_paused(true);
  network.cut_two_way(standby->get_name(), "agent");
  run_monitored(milliseconds(600));
  network.heal_all();
  expect_read_within(seconds(1));
}

TEST_P(LossyLinkTest, LossyStandbyDoesNotReplaceThePrimaryInAPairWithoutASpare) {
  remove_spare();
  const Epoch epoch = get_configuration().epoch;
  network.set_link_faults(standby->get_name(),
                          {.loss_probability = 0.07 * static_cast<double>(GetParam())});
  for (int count = 0; count < 600; ++count) {
    expect_read_within(seconds(3));
    cluster.world.clock.run_for(milliseconds(50));
    ASSERT_EQ(get_configuration().primary.node_name, primary->get_name());
  }
  EXPECT_GT(get_configuration().epoch, epoch);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LossyLinkTest, ::testing::Range<std::uint64_t>(1, 5));

// The primary's link drops only some replies, and their clients reconnect at once.
TEST(PacketSizeLimitTest, PrimaryThatDropsOnlyLargeRepliesIsReplaced) {
  EXPECT_THAT(run_simulation({.seed = 310001944, .scenario = Scenario::kDegradedLinks}).violations,
              ::testing::IsEmpty());
}

}  // namespace
}  // namespace holdfast::testing
