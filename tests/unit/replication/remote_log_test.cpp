#include "replication/remote_log.h"

#include <gtest/gtest.h>
#include <spdlog/logger.h>

#include "support/seeded_random.h"
#include "support/simulated_network.h"
#include "unit/storage/storage_process.h"

namespace holdfast::testing {
namespace {

TEST(RemoteLogTest, AbsentNodeMayHaveTheEntriesUntilItIsRemoved) {
  DiskContent content;
  StorageProcess process(content);
  SeededRandom random(1);
  SimulatedNetwork fabric(process.loop, 1);
  const std::unique_ptr<Network> network = fabric.attach_process("a", process.loop);
  const ReplicaOptions options{.logger = std::make_shared<spdlog::logger>("a")};
  NodeContext context =
      make_node_context(process.scheduler, *network, process.disk, random, options);
  std::vector<PeerLogStatus> peers(1);
  context.list_peer_logs = [&] { return peers; };
  std::optional<LocalLog> log;
  process.run_task([&] {
    WriteAheadLog::reset_log(context.disk, {});
    log.emplace(context, CheckpointMetadata{});
  });
  const RemoteLog remote_log(context, *log);
  process.loop.run_for(std::chrono::hours(1));

  EXPECT_TRUE(remote_log.may_have_entries_after(Lsn{}));
  LogDescription closed_log;
  closed_log.condition = DataCondition::kClosed;
  peers.front().log = &closed_log;
  EXPECT_TRUE(remote_log.may_have_entries_after(Lsn{}));
  peers.clear();
  EXPECT_FALSE(remote_log.may_have_entries_after(Lsn{}));
}

}  // namespace
}  // namespace holdfast::testing
