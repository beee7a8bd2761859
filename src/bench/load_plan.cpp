#include "bench/load_plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <random>
#include <stdexcept>

namespace holdfast::bench {
namespace {

std::vector<SessionGroup> create_groups(std::span<const WeightedDatabase> databases,
                                        std::uint64_t session_count, std::uint64_t worker_count) {
  std::uint64_t total_weight = 0;
  for (const WeightedDatabase& database : databases) total_weight += database.weight;
  std::vector<SessionGroup> groups;
  std::uint64_t cumulative_weight = 0;
  std::uint64_t next_session_index = 0;
  for (std::size_t index = 0; index < databases.size(); ++index) {
    cumulative_weight += databases[index].weight;
    const std::uint64_t end_index = session_count * cumulative_weight / total_weight;
    if (end_index == next_session_index) {
      throw std::runtime_error(fmt::format("--sessions {} leaves no session for database {}",
                                           session_count, databases[index].name));
    }
    std::uint64_t group_count =
        1 + ((end_index - next_session_index) * worker_count - 1) / session_count;
    for (; group_count > 0; --group_count) {
      const std::uint64_t group_size = (end_index - next_session_index) / group_count;
      if (group_size > 0) groups.push_back({groups.size(), index, next_session_index, group_size});
      next_session_index += group_size;
    }
  }
  return groups;
}

}  // namespace

std::vector<std::vector<SessionGroup>> plan_load(std::span<const WeightedDatabase> databases,
                                                 std::uint64_t session_count,
                                                 std::uint64_t worker_count) {
  std::vector<SessionGroup> groups = create_groups(databases, session_count, worker_count);
  std::ranges::stable_sort(groups, std::greater(), &SessionGroup::session_count);
  std::vector<std::vector<SessionGroup>> plan(std::min<std::size_t>(worker_count, groups.size()));
  std::vector<std::uint64_t> session_counts(plan.size());
  for (const SessionGroup& group : groups) {
    const auto worker_index = std::ranges::min_element(session_counts) - session_counts.begin();
    plan[worker_index].push_back(group);
    session_counts[worker_index] += group.session_count;
  }
  return plan;
}

std::uint64_t derive_seed(std::uint64_t seed, std::uint64_t stream_index) {
  std::seed_seq sequence{seed, seed >> 32, stream_index};
  return std::mt19937_64(sequence)();
}

std::string choose_source_host(const BenchmarkOptions& options, std::uint64_t session_index) {
  // Linux has about 28,000 ports for each source address, and allocates the second half slowly.
  constexpr std::uint64_t kSessionsPerSourceHost = 10'000;
  if (options.session_count + options.buyer_count <= kSessionsPerSourceHost ||
      !options.uri.address.starts_with("127.")) {
    return "";
  }
  return fmt::format("127.0.0.{}", 2 + session_index / kSessionsPerSourceHost);
}

}  // namespace holdfast::bench
