#include "cli/cluster_status.h"

#include <gtest/gtest.h>

namespace holdfast::cli {
namespace {

NodeStatus make_node(std::string role, std::uint64_t epoch) {
  return {.pid = 1,
          .report = NodeReport{.role = std::move(role), .epoch = epoch, .is_in_sync = true}};
}

TEST(ClusterStatusTest, IsInSyncOnlyIfBothMembersOfTheHighestEpochAnswer) {
  struct TestCase {
    std::vector<NodeStatus> nodes;
    std::vector<std::string> expected_roles;
    bool is_in_sync_expected;
  };
  const TestCase test_cases[] = {
      {{make_node("primary", 2), make_node("standby", 2), {}},
       {"primary", "standby", "down"},
       true},
      {{make_node("primary", 2), {}}, {"primary", "down"}, false},
      {{make_node("primary", 2), {.pid = 1}}, {"primary", "unreachable"}, false},
      {{make_node("primary", 3), make_node("standby", 2)}, {"primary", "spare"}, false},
      {{make_node("primary", 2), make_node("primary", 4), make_node("standby", 4)},
       {"spare", "primary", "standby"},
       true},
  };
  for (const TestCase& test_case : test_cases) {
    const PairStatus pair = summarize_pair(test_case.nodes);
    std::vector<std::string> roles;
    roles.reserve(pair.nodes.size());
    for (const NodeStatus& node : pair.nodes) roles.push_back(node.role);
    EXPECT_EQ(roles, test_case.expected_roles);
    EXPECT_EQ(pair.is_in_sync, test_case.is_in_sync_expected) << testing::PrintToString(roles);
  }
}

}  // namespace
}  // namespace holdfast::cli
