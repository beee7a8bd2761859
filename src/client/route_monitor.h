#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "protocol/session_envelopes.h"
#include "protocol/tunnel_multiplexer.h"

namespace holdfast {

// Notices that a client's route to the primary has stalled, and searches for one through another
// node. While requests are unanswered and nothing arrives, it asks the primary for a receipt. If
// that is late, or there is no primary, it asks again through a tunnel on every other connection.
// The first receipt wins, so a primary that is merely busy keeps its direct connections.
class RouteMonitor {
 public:
  // The connections that can carry a tunnel, by node address.
  using Carriers = std::vector<std::pair<std::string, TunnelMultiplexer*>>;

  class Owner {
   public:
    [[nodiscard]] virtual bool has_serving_primary() const = 0;
    [[nodiscard]] virtual bool has_unanswered_messages() const = 0;
    [[nodiscard]] virtual bool has_partial_message() const = 0;  // From the primary.
    // Thousands of other clients may then act at the same time.
    [[nodiscard]] virtual bool has_slow_heartbeats() const = 0;
    [[nodiscard]] virtual Carriers list_carriers() const = 0;
    virtual void request_receipt() = 0;
    // A node with `status` has answered on `tunnel`, which may become the route.
    virtual void offer_tunnel(std::unique_ptr<Connection> tunnel, const std::string& relay_address,
                              NodeStatus status) = 0;

   protected:
    ~Owner() = default;
  };

  RouteMonitor(EventLoop& loop, Owner& owner)
      : loop_(loop), owner_(owner), timer_(loop, [this] { check_route(); }) {}

  // Call when a message needs an answer, and when the primary is lost.
  void watch_route() {
    if (!timer_.is_pending() || probe_count_ > 0) restart_watch();
  }
  // Call for each message from the primary that answers one of this client, and on a new route.
  void record_progress() {
    has_progress_ = true;
    if (phase_ != Phase::kWatching) end_probe();
  }

  // Call for each large message in either direction, behind which a receipt may wait.
  void record_transfer() { transfer_time_ = loop_.get_time(); }

  [[nodiscard]] bool is_searching() const { return phase_ == Phase::kSearching; }
  [[nodiscard]] Duration get_receipt_timeout() const;

 private:
  enum class Phase : std::uint8_t { kWatching, kProbing, kAwaitingTransfer, kSearching };

  void restart_watch();
  void end_probe();
  bool extend_probe_for_transfer();
  void check_route();
  void open_tunnels();
  void handle_answer(const std::string& relay_address, std::string_view bytes);
  [[nodiscard]] Duration get_probe_delay() const;

  EventLoop& loop_;
  Owner& owner_;
  Phase phase_ = Phase::kWatching;
  bool has_progress_ = false;  // Since the last check.
  int probe_count_ = 0;        // Answered ones since watch_route(), as during a lock wait.
  // Rises with each search and falls with each prompt receipt, because every route may be slow.
  int search_count_ = 0;
  TimePoint transfer_time_ = TimePoint::min();
  int interrupted_transfer_count_ = 0;
  std::map<std::string, std::unique_ptr<Connection>> tunnels_by_relay_address_;
  Timer timer_;
};

}  // namespace holdfast
