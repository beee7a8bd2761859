#include "failover/voter_store.h"

#include <gtest/gtest.h>
#include <spdlog/logger.h>

#include <algorithm>
#include <chrono>
#include <memory>
#include <optional>
#include <string>

#include "support/simulated_disk.h"
#include "support/simulated_memory.h"
#include "support/simulated_network.h"
#include "support/virtual_event_loop.h"

namespace holdfast::testing {
namespace {

constexpr PairId kPairId{1};

VoterState make_state(std::uint64_t round) {
  // The slot has several sectors.
  const Configuration record{
      .pair_id = kPairId, .name = std::string(200, 'x'), .voters = {{"a", "a:2"}}};
  return {record, {round, 1}, Proposal{{round, 1}, record}};
}

struct Machine {
  explicit Machine(std::uint64_t seed) : random(seed) { start_process(); }

  // Returns whether continuity memory had every change.
  bool start_process() {
    store.reset();
    store.emplace(context, memory, kPairId, [] {});
    bool is_continuous = true;
    const Task task = scheduler.start_task([&] {
      if (!content.list_files().empty()) is_continuous = store->load_file();
    });
    loop.run_until([&] { return !task.is_active(); });
    return is_continuous;
  }

  void store_round(std::uint64_t round, Duration duration = std::chrono::seconds(1)) {
    store->set_state(make_state(round));
    store->request_sync();
    loop.run_for(duration);
  }

  void cut_power() {
    store.reset();
    content.lose_power(random);
    memory.regions.clear();
  }

  [[nodiscard]] std::uint64_t get_round() const {
    return store->get_current().state.promised_ballot.round;
  }

  SeededRandom random;
  VirtualEventLoop loop{1};
  Scheduler scheduler{loop, std::rethrow_exception};
  SimulatedNetwork fabric{loop, 1};
  std::unique_ptr<Network> network = fabric.attach_process("a", loop);
  DiskContent content;
  SimulatedDisk disk{scheduler, content, random.generate_value<std::uint64_t>()};
  SimulatedMemory memory;
  ReplicaOptions options{.logger = std::make_shared<spdlog::logger>("a")};
  NodeContext context = make_node_context(scheduler, *network, disk, random, options);
  std::optional<VoterStore> store;
};

TEST(VoterStoreTest, PowerLossKeepsEverySyncedState) {
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    Machine machine(seed);
    std::uint64_t synced_round = 0;
    for (std::uint64_t round = 1; round <= 1 + seed % 6; ++round) {
      if (machine.random.generate_bool(0.5)) machine.start_process();
      machine.store_round(round, Duration(machine.random.generate_below(900)));
      synced_round =
          std::max(synced_round, machine.store->get_synced().state.promised_ballot.round);
    }
    machine.cut_power();
    machine.start_process();
    ASSERT_GE(machine.get_round(), synced_round) << "seed " << seed;
  }
}

TEST(VoterStoreTest, ContinuityMemoryOutranksAnOldDisk) {
  Machine machine(1);
  machine.store_round(1);
  const DiskContent old_content = machine.content;
  machine.store_round(2);
  for (const Lsn lsn : {Lsn{8}, Lsn{9}, Lsn{7}})
    machine.store->advance_last_commit({Epoch{1}, lsn});
  machine.store.reset();
  machine.content = old_content;
  EXPECT_TRUE(machine.start_process());
  EXPECT_EQ(machine.get_round(), 2);
  EXPECT_EQ(machine.store->get_current().last_commit.lsn, Lsn{9});
}

// The disk was used on another machine meanwhile.
TEST(VoterStoreTest, MemoryThatIsOlderThanTheDiskIsNotContinuous) {
  Machine machine(1);
  machine.store_round(1);
  const SimulatedMemory old_memory = machine.memory;
  machine.store_round(2);
  machine.memory = old_memory;
  EXPECT_FALSE(machine.start_process());
  EXPECT_EQ(machine.get_round(), 2);
}

TEST(VoterStoreTest, RepeatsAFailedWriteAndNeedsNoFreeSpace) {
  Machine machine(1);
  machine.store_round(1);
  machine.disk.faults = {.sync_error_probability = 1};
  machine.store_round(2);
  EXPECT_FALSE(machine.store->is_disk_working());
  EXPECT_EQ(machine.store->get_synced().state.promised_ballot.round, 1);
  machine.disk.faults = {.capacity = machine.content.get_total_size()};
  machine.loop.run_for(std::chrono::seconds(1));
  EXPECT_TRUE(machine.store->is_disk_working());
  EXPECT_EQ(machine.store->get_synced().state.promised_ballot.round, 2);
}

TEST(VoterFormatTest, LargestStateFitsIntoASlot) {
  constexpr std::uint64_t kMax = ~std::uint64_t{0};
  Configuration record{
      .pair_id = PairId{kMax}, .name = std::string(298, 'x'), .epoch = Epoch{kMax}};
  for (char letter = 'a'; record.voters.size() < kMaxVoterCount; ++letter)
    record.voters.push_back({std::string(298, letter), record.name, false, ContinuityId{kMax}});
  record.primary = {
      record.voters[0].node_name, Incarnation{kMax}, {kMax, kMax, kMax, kMax}, ContinuityId{kMax}};
  record.standby = record.candidate = record.primary;
  ASSERT_EQ(find_record_error(record), std::nullopt);
  const std::string slot =
      format_voter_slot({kMax, {record, {kMax, kMax}, Proposal{{kMax, kMax}, record}}});
  // The other numbers may have 20 digits too.
  EXPECT_LT(slot.size() + 1024, kVoterSlotSize);
  EXPECT_EQ(parse_voter_slot(slot).value().state.accepted_proposal.value().successor, record);
}

}  // namespace
}  // namespace holdfast::testing
