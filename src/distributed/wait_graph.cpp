#include "distributed/wait_graph.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <optional>

namespace holdfast {

class WaitGraph::CycleSearch {
 public:
  using Edge = std::pair<const GlobalWait, Observation>;

  explicit CycleSearch(const std::map<PairIndex, PairReport>& reports) {
    for (const auto& [pair, report] : reports) {
      for (const Edge& edge : report.waits) edges_by_waiter_[edge.first.waiter.id].push_back(&edge);
    }
  }

  // Returns the reports across which all waits of a cycle through `start` have lasted, which may be
  // an empty range. Returns nothing if there is no such cycle that `start` has to break.
  [[nodiscard]] std::optional<Observation> find_cycle(const Edge& start) const {
    const GlobalWait& wait = start.first;
    absl::flat_hash_set<GlobalTransactionId> visited_ids{wait.blocker_id};
    std::vector<std::pair<GlobalTransactionId, Observation>> frontier{
        {wait.blocker_id, start.second}};
    for (std::size_t index = 0; index < frontier.size(); ++index) {
      const auto [id, common] = frontier[index];
      if (id == wait.waiter.id) return common;
      const auto edges = edges_by_waiter_.find(id);
      if (edges == edges_by_waiter_.end()) continue;
      for (const Edge* edge : edges->second) {
        if (breaks_first(wait, edge->first) && visited_ids.insert(edge->first.blocker_id).second) {
          frontier.push_back({edge->first.blocker_id,
                              {std::max(common.first_number, edge->second.first_number),
                               std::min(common.last_number, edge->second.last_number)}});
        }
      }
    }
    return std::nullopt;
  }

  void remove_waiter(GlobalTransactionId id) { edges_by_waiter_.erase(id); }

 private:
  // Passing a queue fails no transaction.
  static bool breaks_first(const GlobalWait& wait, const GlobalWait& other) {
    return std::pair(wait.has_queue_edge, wait.waiter) >
           std::pair(other.has_queue_edge, other.waiter);
  }

  absl::flat_hash_map<GlobalTransactionId, std::vector<const Edge*>> edges_by_waiter_;
};

WaitVerdict WaitGraph::apply_report(const WaitReport& report, TimePoint now) {
  std::erase_if(reports_, [&](const auto& entry) {
    return entry.second.arrival_time + kReportLifetime < now ||
           (entry.first == report.pair && entry.second.reporter_id != report.reporter_id);
  });
  PairReport& stored = reports_[report.pair];
  PairReport latest{report.reporter_id, ++report_count_, now, {}};
  for (const GlobalWait& wait : report.waits) {
    const auto earlier = stored.waits.find(wait);
    latest.waits[wait] = {
        earlier != stored.waits.end() ? earlier->second.first_number : latest.number,
        stored.number};
  }
  stored = std::move(latest);

  WaitVerdict verdict;
  CycleSearch search(reports_);
  for (std::uint32_t index = 0; index < report.waits.size(); ++index) {
    const std::optional<Observation> common =
        search.find_cycle(*stored.waits.find(report.waits[index]));
    if (!common) continue;
    if (common->first_number > common->last_number) {
      verdict.is_cycle_suspected = true;
      continue;
    }
    verdict.broken_indexes.push_back(index);
    search.remove_waiter(report.waits[index].waiter.id);
  }
  for (const std::uint32_t index : verdict.broken_indexes) stored.waits.erase(report.waits[index]);
  return verdict;
}

}  // namespace holdfast
