#include "engine/worker_choice.h"

#include <gmock/gmock.h>

#include <vector>

namespace holdfast {
namespace {

using ::testing::Each;

TEST(WorkerChoiceTest, EquallyBusyClientsKeepOneWorkerEach) {
  const ClientIdSet client_ids{ClientId{10}, ClientId{20}, ClientId{30}};
  std::vector<std::size_t> session_counts(3);
  for (std::size_t count = 0; count < 300; ++count) {
    const std::size_t index =
        choose_worker(ClientId{10 + count % 3 * 10}, client_ids, session_counts);
    ASSERT_EQ(index, count % 3);
    ++session_counts[index];
  }
}

TEST(WorkerChoiceTest, OneBusyClientUsesAllWorkersEvenly) {
  const ClientIdSet client_ids{ClientId{10}, ClientId{20}};
  std::vector<std::size_t> session_counts(4);
  for (int count = 1; count <= 4000; ++count) {
    ++session_counts[choose_worker(ClientId{20}, client_ids, session_counts)];
    if (count == 8) {
      EXPECT_THAT(session_counts, Each(2));
    }
  }
  EXPECT_THAT(session_counts, Each(::testing::Le(1065)));
}

}  // namespace
}  // namespace holdfast
