#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>

#include "common/ids.h"

namespace holdfast {

using ClientIdSet = absl::flat_hash_set<ClientId>;

// Returns the index of the worker for a new session of `client_id`, given each worker's session
// count. A client's sessions share few workers, so that its messages share system calls, unless
// that would unbalance the workers. The result has at most 4/3 of the mean session count.
[[nodiscard]] std::size_t choose_worker(ClientId client_id, const ClientIdSet& connected_client_ids,
                                        std::span<const std::size_t> session_counts);

}  // namespace holdfast
