// A replica pair at another site.

#include "failover/site_policy.h"
#include "simulation/suite/sales_fixture.h"

namespace holdfast::testing {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;
using ::testing::ElementsAre;
using ::testing::ElementsAreArray;

class SiteTest : public SalesFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(SalesFixture::SetUp());
    start_site(remote);
    const DataId data_id = get_configuration().data_id;
    for (auto [pair, other] : {std::pair(&remote, &local), std::pair(&local, &remote)}) {
      const Configuration record = get_record(*other);
      change_record(*pair, SiteAttachment{record.pair_id, list_site_addresses(record), data_id});
    }
    ASSERT_TRUE(wait_until_following(remote));
  }

  static void start_site(const SimulatedPair& pair) {
    for (SimulatedNode* node : pair.list_voters()) node->start_process();
  }

  static void power_off_site(const SimulatedPair& pair) {
    for (SimulatedNode* node : pair.list_voters()) node->cut_power();
  }

  Configuration get_record(const SimulatedPair& pair) {
    return world.get_records(pair.get_first_record().pair_id).get_latest();
  }

  bool wait_until(const std::function<bool()>& is_done) {
    for (int attempt = 0; attempt < 3000 && !is_done(); ++attempt)
      world.clock.run_for(milliseconds(10));
    return is_done();
  }

  bool wait_until_following(const SimulatedPair& pair) {
    return wait_until([&] {
      return std::ranges::all_of(pair.nodes, [](const auto& node) {
        const ReplicaStatus status = node->get_status().value_or(ReplicaStatus{});
        return status.is_replica_current && status.is_ready;
      });
    });
  }

  void change_record(SimulatedPair& pair, const RecordChange& change) {
    SimulatedOperator admin(world, pair);
    const Task task = world.scheduler.start_task([&] {
      for (std::size_t index = 0;; ++index, world.scheduler.sleep_for(milliseconds(50))) {
        const AdminReply reply =
            admin.send_request(*pair.nodes[index % pair.nodes.size()], RecordChangeRequest{change});
        if (std::holds_alternative<RecordReply>(reply)) return;
      }
    });
    EXPECT_TRUE(world.clock.run_until([&] { return !task.is_active(); }, seconds(30)));
  }

  // Without a `source_epoch`, the promotion is forced.
  bool promote_site(SimulatedPair& pair, Position required_position = {}, Epoch source_epoch = {}) {
    if (source_epoch == Epoch{})
      source_epoch =
          choose_source_epoch(*get_record(pair).site, world.scheduler.get_loop().get_wall_time());
    change_record(pair, SiteRoleChange{SiteRole::kPromoting, get_record(pair).site->source_epoch,
                                       required_position, Epoch{}, source_epoch});
    return wait_until([&] { return pair.is_healthy(); });
  }

  bool switch_sites(SimulatedPair& source, SimulatedPair& replica) {
    change_record(source,
                  SiteRoleChange{SiteRole::kDraining, get_record(source).site->source_epoch});
    const auto has_last_commit = [&](const auto& node) {
      const LogDescription log = node->get_status().value_or(ReplicaStatus{}).log;
      return has_synced_position(log, get_record(source).get_published_position());
    };
    return wait_until([&] {
             return get_record(source).is_replica() &&
                    std::ranges::any_of(replica.nodes, has_last_commit);
           }) &&
           promote_site(replica, get_record(source).get_published_position(),
                        get_successor(get_record(source).site->source_epoch));
  }

  QueryResult run_query_on(const SimulatedPair& pair, const std::string& text) {
    return BlockingClient(
               world, generate_host(),
               world.client_options_by_pair.at(pair.get_first_record().pair_id).node_addresses)
        .run_query(text);
  }

  std::vector<std::int64_t> list_sales_on(const SimulatedPair& pair) {
    std::vector<std::int64_t> ids;
    for (const auto& row : run_query_on(pair, "SELECT id FROM sales ORDER BY id").rows)
      ids.push_back(row.at(0));
    return ids;
  }

  // Restarts one or all nodes of either site.
  void inject_random_fault() {
    world.scheduler.sleep_for(world.generate_duration(milliseconds(1), milliseconds(400)));
    const SimulatedPair& pair = world.random.generate_below(2) == 0 ? local : remote;
    SimulatedNode& node = *pair.nodes[world.random.generate_below(pair.nodes.size())];
    const std::uint64_t kind = world.random.generate_below(3);
    if (kind == 0) node.kill_process();
    if (kind == 1) node.cut_power();
    if (kind == 2) power_off_site(pair);
    world.scheduler.sleep_for(world.generate_duration(milliseconds(1), seconds(2)));
    start_site(pair);
  }

  SimulatedWorld& world = cluster.world;
  SimulatedPair& local = cluster.pair;
  SimulatedPair remote{world, 3, 5, 1, SimulatedPair::Kind::kReplica};
};

TEST_P(SiteTest, SwitchoversKeepEveryCommitDespiteFaults) {
  std::vector<std::int64_t> expected_ids{1};
  SimulatedPair* source = &local;
  SimulatedPair* replica = &remote;
  for (int id = 2; id <= 5; ++id, std::swap(source, replica)) {
    ASSERT_EQ(run_query_on(*source, fmt::format("INSERT INTO sales VALUES ({})", id)).command_tag,
              "INSERT 0 1");
    expected_ids.push_back(id);
    const Task fault = world.scheduler.start_task([this] { inject_random_fault(); });
    ASSERT_TRUE(switch_sites(*source, *replica));
    ASSERT_TRUE(wait_until([&] { return !fault.is_active() && replica->is_healthy(); }));
    ASSERT_THAT(list_sales_on(*replica), ElementsAreArray(expected_ids));
    ASSERT_TRUE(wait_until_following(*source));
  }
}

TEST_P(SiteTest, RefusedCommitNeverAppearsAfterAPromotion) {
  spare->kill_process();
  const Task fault = world.scheduler.start_task([this] {
    world.scheduler.sleep_for(world.generate_duration(milliseconds(20), seconds(2)));
    power_off_site(remote);
  });
  const bool is_acknowledged = kill_standby_during_commit(microseconds(100 * (GetParam() % 8)));
  power_off_site(local);
  start_site(remote);

  ASSERT_TRUE(promote_site(remote));

  const std::vector<std::int64_t> ids = list_sales_on(remote);
  EXPECT_THAT(ids, ::testing::AnyOf(ElementsAre(1), ElementsAre(1, 100)));
  EXPECT_TRUE(is_acknowledged || ids.size() == 1);
}

TEST_P(SiteTest, SourceThatWasCutOffFollowsThePromotedSite) {
  for (const auto& node : local.nodes) {
    for (const auto& other : remote.nodes)
      world.network.cut_two_way(node->get_name(), other->get_name(), CutMode::kLoss);
  }
  commit_sale(2);
  ASSERT_TRUE(promote_site(remote));
  ASSERT_EQ(run_query_on(remote, "INSERT INTO sales VALUES (3)").command_tag, "INSERT 0 1");

  world.network.heal_all();

  ASSERT_TRUE(wait_until_following(local));
  EXPECT_FALSE(local.has_primary());
  ASSERT_TRUE(switch_sites(remote, local));
  EXPECT_THAT(list_sales(), ElementsAre(1, 3));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SiteTest, ::testing::Range<std::uint64_t>(1, 9));

}  // namespace
}  // namespace holdfast::testing
