#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/credential_ring.h"
#include "common/event_loop.h"
#include "common/ids.h"
#include "common/pair_id.h"

namespace holdfast {

class ReassemblyBudget;

struct ClientOptions {
  std::string pair_name;
  PairId pair_id{};  // 0 accepts any pair with that name.
  SecretRing cluster_secret;
  // The client addresses of all nodes of the pair, spares included. See
  // PairClient::set_node_addresses().
  std::vector<std::string> node_addresses;

  Duration heartbeat_interval = std::chrono::milliseconds(100);
  // A connection that is silent for this long, or takes this long to authenticate, is replaced.
  // A takeover does not wait for it: the new primary announces itself.
  Duration silence_timeout = std::chrono::seconds(1);
  Duration max_reconnect_delay = std::chrono::milliseconds(80);
  // A request fails once it has waited this long with no serving primary. While there is one, a
  // request may take any time.
  Duration unavailable_timeout = std::chrono::seconds(30);
  // If present, the client connects at its first use, and disconnects after this long without a
  // session or a call.
  std::optional<Duration> idle_timeout;
  // Requests per second to one worker, from which a connection to it is worth its handshake.
  std::size_t min_worker_request_rate = 32;
  ReassemblyBudget* reassembly_budget = nullptr;  // Null: no limit. Must outlive the client.
  // Clients whose process has ended. The primary closes their sessions without a grace period.
  std::vector<ClientId> ended_client_ids;
  std::optional<ClientId> client_id;  // Absent: a random one.
  // Optional. Called for each session that the client closes. It keeps the result until a primary
  // has confirmed the closure, or for `unavailable_timeout` without one.
  std::function<std::shared_ptr<void>(const SessionToken&)> record_closure;
};

}  // namespace holdfast
