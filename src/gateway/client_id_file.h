#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "gateway/shared_state.h"

namespace holdfast {

// The ids of a gateway's clients, in a file that is locked while the gateway runs. A gateway that
// finds the file unlocked asks the nodes to end those clients' sessions, whose locks would
// otherwise stay for the grace period.
class ClientIdFile {
 public:
  static constexpr const char* kDescriptorName = "client-ids";

  // Uses files whose names start with `path_prefix`, or none if that is empty or not writable.
  ClientIdFile(const std::filesystem::path& path_prefix, SharedGatewayState& state);

  // Both are thread-safe.
  void add_client(PairId pair_id, ClientId client_id) const;
  [[nodiscard]] std::vector<ClientId> list_ended_clients(PairId pair_id) const;

 private:
  int descriptor_ = -1;  // The supervisor keeps it open.
  std::multimap<PairId, ClientId> ended_clients_;
};

}  // namespace holdfast
