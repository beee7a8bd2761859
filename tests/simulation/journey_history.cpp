#include "simulation/journey_history.h"

#include <fmt/core.h>

#include <algorithm>

namespace holdfast::testing {
namespace {

using Outcome = ListTransaction::Outcome;
using Graph = std::vector<std::vector<std::size_t>>;  // The successors of each vertex.

// Returns a vertex that is on a cycle or follows one.
std::optional<std::size_t> find_unordered_vertex(const Graph& graph) {
  std::vector<std::size_t> predecessor_counts(graph.size());
  for (const auto& successors : graph) {
    for (const std::size_t successor : successors) ++predecessor_counts[successor];
  }
  std::vector<std::size_t> order;
  for (std::size_t vertex = 0; vertex < graph.size(); ++vertex) {
    if (predecessor_counts[vertex] == 0) order.push_back(vertex);
  }
  for (std::size_t index = 0; index < order.size(); ++index) {
    for (const std::size_t successor : graph[order[index]]) {
      if (--predecessor_counts[successor] == 0) order.push_back(successor);
    }
  }
  if (order.size() == graph.size()) return std::nullopt;
  return std::ranges::find_if(predecessor_counts, std::identity()) - predecessor_counts.begin();
}

// Adds a chain of vertices, one for each acknowledgement.
void add_real_time_edges(const std::vector<ListTransaction>& history, Graph& graph) {
  std::map<TimePoint, std::size_t> vertices_by_time;
  for (const ListTransaction& transaction : history) vertices_by_time[transaction.end_time];
  for (auto& [time, vertex] : vertices_by_time) {
    vertex = graph.size();
    graph.push_back({vertex + 1});
  }
  graph.emplace_back();
  for (std::size_t id = 0; id < history.size(); ++id) {
    graph[id].push_back(vertices_by_time.at(history[id].end_time));
    const auto later = vertices_by_time.lower_bound(history[id].start_time);
    if (later != vertices_by_time.begin()) graph[std::prev(later)->second].push_back(id);
  }
}

}  // namespace

std::optional<std::string> find_list_anomaly(const std::vector<ListTransaction>& history,
                                             FinalLists lists) {
  Graph graph(history.size());
  std::vector<std::vector<std::int64_t>> stored_keys(history.size());
  for (const auto& [key, ids] : lists) {
    for (std::size_t index = 0; index < ids.size(); ++index) {
      stored_keys.at(ids[index]).push_back(key);
      if (index > 0) graph[ids[index - 1]].push_back(ids[index]);
    }
  }
  for (std::size_t id = 0; id < history.size(); ++id) {
    const ListTransaction& transaction = history[id];
    if (transaction.outcome != Outcome::kCommitted && stored_keys[id].empty()) continue;
    if (transaction.outcome == Outcome::kAborted ||
        !std::ranges::is_permutation(stored_keys[id], transaction.appended_keys)) {
      return fmt::format("transaction {} with outcome {} has {} of {} appends", id,
                         static_cast<int>(transaction.outcome), stored_keys[id].size(),
                         transaction.appended_keys.size());
    }
    for (const auto& [key, length] : transaction.read_lengths) {
      const std::vector<std::size_t>& ids = lists[key];
      if (length > std::ssize(ids)) return fmt::format("transaction {} read a lost append", id);
      if (length > 0) graph[ids[length - 1]].push_back(id);
      if (length < std::ssize(ids) && ids[length] != id) graph[id].push_back(ids[length]);
    }
  }
  add_real_time_edges(history, graph);
  const std::optional<std::size_t> id = find_unordered_vertex(graph);
  if (!id) return std::nullopt;
  return fmt::format("transaction {} is on or after a dependency cycle", *id);
}

}  // namespace holdfast::testing
