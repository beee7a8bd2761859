#include "replication/data_verifier.h"

#include <gtest/gtest.h>
#include <spdlog/logger.h>

#include "storage/storage_error.h"
#include "support/seeded_random.h"
#include "support/simulated_network.h"
#include "unit/storage/storage_process.h"

namespace holdfast::testing {
namespace {

using std::chrono::seconds;

TEST(DataVerifierTest, IgnoresATransferThatFindsARepairedPageInAnEarlierCheckpoint) {
  DiskContent content;
  StorageProcess process(content);
  process.open_store();
  PageStore& store = *process.store;
  process.run_task([&] {
    fill_tree(store, 100, 100);
    run_checkpoint(store);
  });
  content.corrupt_byte("data", 3 * storage::kPageSize + 100);

  SeededRandom random(1);
  SimulatedNetwork fabric(process.loop, 1);
  const std::unique_ptr<Network> network = fabric.attach_process("a", process.loop);
  const ReplicaOptions options{.logger = std::make_shared<spdlog::logger>("a")};
  NodeContext context =
      make_node_context(process.scheduler, *network, process.disk, random, options);
  DataVerifier verifier(context, store);
  process.loop.run_for(seconds(5));
  const std::exception_ptr failure = verifier.get_failure();
  ASSERT_TRUE(failure);

  verifier.start_repair();
  process.loop.run_for(seconds(1));
  process.run_task([&] { run_checkpoint(store); });
  process.loop.run_for(seconds(5));
  ASSERT_FALSE(verifier.get_failure());

  verifier.record_failure(failure);
  process.loop.run_for(seconds(5));
  EXPECT_FALSE(verifier.get_failure());
  verifier.record_failure(std::make_exception_ptr(PageCorruptionError("another page", {999, 1})));
  EXPECT_TRUE(verifier.get_failure());
}

}  // namespace
}  // namespace holdfast::testing
