#pragma once

#include <string>
#include <vector>

#include "common/credential_ring.h"
#include "failover/admin_messages.h"
#include "io/system_event_loop.h"
#include "io/system_random.h"
#include "io/tcp_network.h"

namespace holdfast {

struct AdminCall {
  PairId pair_id{};
  std::string peer_address;  // Of the node that gets the request.
  AdminRequest request;
};

// Sends administrative requests to nodes, and blocks for their replies. It throws nothing for a
// failed call: a refused connection, a failed handshake and a timeout each yield an AdminError.
class AdminClient {
 public:
  // An empty `tls_directory` stands for plaintext. Throws as TlsContext does.
  explicit AdminClient(SecretRing cluster_secret, const std::filesystem::path& tls_directory = {})
      : cluster_secret_(std::move(cluster_secret)), network_(loop_, tls_directory) {}

  AdminReply send_request(const AdminCall& call, Duration timeout);
  // Runs the calls concurrently. The replies are in the order of `calls`.
  std::vector<AdminReply> send_requests(const std::vector<AdminCall>& calls, Duration timeout);

 private:
  SecretRing cluster_secret_;
  SystemEventLoop loop_;
  TcpNetwork network_;
  SystemRandom random_;
};

}  // namespace holdfast
