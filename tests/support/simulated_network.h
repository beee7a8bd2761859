#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "common/event_loop.h"
#include "common/network.h"

namespace holdfast::testing {

struct NetworkDelay {
  Duration minimum = std::chrono::microseconds(20);
  Duration maximum = std::chrono::microseconds(200);
};

enum class CutMode {
  // Traffic arrives, in order, once the link is healed, as after TCP retransmission.
  kDelay,
  // A connection that loses a packet stays silent in that direction for good, with no reset.
  kLoss,
};

// What the link of one host does to traffic in both directions. Zero means no fault.
struct LinkFaults {
  double loss_probability = 0;         // Of each packet, which TCP then sends again.
  std::size_t max_message_size = 0;    // A larger message stops its connection until the repair.
  std::uint64_t bytes_per_second = 0;  // For each connection and direction.
  bool drops_inbound_syns = false;     // Only the connections that exist or that it opens work.
  bool loses_inbound_packets = true;   // These two limit loss_probability to one direction.
  bool loses_outbound_packets = true;

  friend bool operator==(const LinkFaults&, const LinkFaults&) = default;
};

// A seeded TCP-like network between named hosts. The host of the address "a:1" is "a".
//
// Packets travel on `clock`, the simulation's own loop. Handlers run on the loop of the receiving
// process, so a paused process still accepts connections and buffers messages, like its kernel.
// A connection to a running host without a listener is refused.
class SimulatedNetwork {
 public:
  SimulatedNetwork(EventLoop& clock, std::uint64_t seed, NetworkDelay delay = {});
  SimulatedNetwork(const SimulatedNetwork&) = delete;
  SimulatedNetwork& operator=(const SimulatedNetwork&) = delete;
  ~SimulatedNetwork();

  // Returns the network interface of a process on `host`. `process_loop` must outlive it and the
  // connections and listeners that it creates.
  std::unique_ptr<Network> attach_process(const std::string& host, EventLoop& process_loop);

  // Returns how long a small datagram takes that is sent now, or nothing if it is lost.
  std::optional<Duration> draw_datagram_delay(const std::string& source_host,
                                              const std::string& destination_host);

  // Sets the one-way delay of later packets.
  void set_delay(NetworkDelay delay);

  // Replaces the faults of the link of `host`.
  void set_link_faults(const std::string& host, LinkFaults faults);

  // A cut also affects packets in flight. Connecting needs both directions.
  void cut_one_way(const std::string& source_host, const std::string& destination_host,
                   CutMode mode = CutMode::kDelay);
  void cut_two_way(const std::string& first_host, const std::string& second_host,
                   CutMode mode = CutMode::kDelay);
  // Cuts `host` off from every other host, in both directions, until heal_host().
  void isolate_host(const std::string& host, CutMode mode = CutMode::kDelay);
  // Heals both directions.
  void heal_link(const std::string& first_host, const std::string& second_host);
  // Removes every cut that names `host`.
  void heal_host(const std::string& host);
  void heal_all();

  // Both ends of each connection between the hosts get kClosed; packets in flight are lost.
  void reset_connections(const std::string& first_host, const std::string& second_host);

  // Nothing more arrives from `source_host` on the existing connections that `initiator_host` has
  // opened to `acceptor_host`, as during a long retransmission timeout.
  void stall_connections(const std::string& initiator_host, const std::string& acceptor_host,
                         const std::string& source_host);

  // Call these two just before destroying the processes of `host`. Its listeners stop, and a random
  // suffix of the messages that it has in flight is lost. After a crash, peers see kClosed.
  void crash_host(const std::string& host);
  // Peers see only silence. After power_on_host(), a packet for an old connection gets a reset.
  void power_off_host(const std::string& host);
  void power_on_host(const std::string& host);

  class Fabric;

 private:
  std::shared_ptr<Fabric> fabric_;
};

}  // namespace holdfast::testing
