#pragma once

#include <list>
#include <memory>
#include <optional>
#include <string>

#include "protocol/tunnel_multiplexer.h"
#include "replication/client_server.h"
#include "replication/peer_channel.h"

namespace holdfast {

// Connects the clients that cannot reach the primary to it, through any other node. That node
// copies the messages between a client's tunnel and one to the primary, and reads none of them.
// Sequence numbers and epochs thus work as on a direct connection. See journal/relays.md.
class ClientRelay {
 public:
  ClientRelay(NodeContext& context, ClientServer& clients) : context_(context), clients_(clients) {}

  // Closes the tunnels to any other node. Without a name, or with this node's, nothing is relayed.
  void set_primary(const std::string& node_name);
  void relay_tunnel(std::unique_ptr<Connection> client_tunnel);
  // On the primary: serves the tunnels of a node that has sent a RelayRequest.
  void accept_trunk(std::unique_ptr<PeerChannel> channel);
  void handle_tick();

 private:
  // The connection between two nodes that carries the tunnels.
  class Trunk {
   public:
    Trunk(NodeContext& context, std::unique_ptr<PeerChannel> channel,
          std::function<void(std::unique_ptr<Connection>)> on_accept);

    // Returns null once the connection has closed.
    [[nodiscard]] TunnelMultiplexer* get_tunnels() { return tunnels_ ? &*tunnels_ : nullptr; }
    // Returns false if the connection has closed or is silent.
    [[nodiscard]] bool exchange_heartbeats(Duration silence_timeout);

   private:
    std::unique_ptr<PeerChannel> channel_;
    std::optional<TunnelMultiplexer> tunnels_;
  };

  struct Splice {
    std::unique_ptr<Connection> client_tunnel;
    std::unique_ptr<Connection> primary_tunnel;
  };

  NodeContext& context_;
  ClientServer& clients_;
  std::string primary_name_;
  std::optional<Trunk> primary_trunk_;  // Opened on first use.
  TimePoint last_use_time_;
  std::list<Trunk> accepted_trunks_;
  std::list<Splice> splices_;
};

}  // namespace holdfast
