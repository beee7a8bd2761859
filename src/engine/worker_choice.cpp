#include "engine/worker_choice.h"

#include <algorithm>
#include <numeric>

namespace holdfast {
namespace {

// More clients are spread evenly enough by their random ids.
constexpr std::size_t kMaxRankedClientCount = 256;

// Depends only on the connected clients, so the next primary has the same preferences.
std::size_t find_preferred_worker(ClientId client_id, const ClientIdSet& client_ids,
                                  std::size_t worker_count) {
  if (client_ids.empty() || client_ids.size() > kMaxRankedClientCount)
    return to_integer(client_id) % worker_count;
  const std::size_t rank =
      std::ranges::count_if(client_ids, [&](ClientId id) { return id < client_id; });
  return rank * worker_count / client_ids.size() % worker_count;
}

}  // namespace

std::size_t choose_worker(ClientId client_id, const ClientIdSet& connected_client_ids,
                          std::span<const std::size_t> session_counts) {
  const std::size_t worker_count = session_counts.size();
  const std::size_t mean_count =
      std::reduce(session_counts.begin(), session_counts.end()) / worker_count;
  // A few sessions are spread exactly, because each may keep a worker busy.
  const std::size_t max_count =
      std::ranges::min(session_counts) + std::min(mean_count / 3, 2 + mean_count / 16);
  std::size_t index = find_preferred_worker(client_id, connected_client_ids, worker_count);
  while (session_counts[index] > max_count) index = (index + 1) % worker_count;
  return index;
}

}  // namespace holdfast
