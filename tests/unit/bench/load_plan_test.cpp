#include "bench/load_plan.h"

#include <gtest/gtest.h>

#include <stdexcept>
#include <utility>

namespace holdfast::bench {
namespace {

// For each worker, the database index and the session count of each group.
using PlanSummary = std::vector<std::vector<std::pair<std::size_t, std::uint64_t>>>;

PlanSummary summarize_plan(const std::vector<WeightedDatabase>& databases,
                           std::uint64_t session_count, std::uint64_t worker_count) {
  PlanSummary summary;
  for (const auto& groups : plan_load(databases, session_count, worker_count)) {
    summary.emplace_back();
    for (const SessionGroup& group : groups)
      summary.back().emplace_back(group.database_index, group.session_count);
  }
  return summary;
}

TEST(LoadPlanTest, SplitsOneDatabaseAmongAllWorkers) {
  EXPECT_EQ(summarize_plan({{"a"}}, 10, 3), (PlanSummary{{{0, 4}}, {{0, 3}}, {{0, 3}}}));
  EXPECT_EQ(summarize_plan({{"a"}}, 2, 3), (PlanSummary{{{0, 1}}, {{0, 1}}}));
}

TEST(LoadPlanTest, SplitsOnlyDatabasesThatExceedTheShareOfAWorker) {
  EXPECT_EQ(summarize_plan({{"a", 6}, {"b", 2}, {"c", 1}, {"d", 1}}, 100, 2),
            (PlanSummary{{{0, 30}, {1, 20}}, {{0, 30}, {2, 10}, {3, 10}}}));
}

TEST(LoadPlanTest, RefusesADatabaseWithoutSessions) {
  EXPECT_THROW(summarize_plan({{"a", 1}, {"b", 100}}, 10, 2), std::runtime_error);
}

}  // namespace
}  // namespace holdfast::bench
