#include "support/simulated_network.h"

#include <algorithm>
#include <array>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <stdexcept>
#include <utility>

#include "support/seeded_random.h"

namespace holdfast::testing {
namespace {

constexpr std::size_t kInitialMaxMessageSize = 4096;
// The undelivered bytes that the two kernels accept.
constexpr std::size_t kSocketBufferSize = std::size_t{256} << 10;

constexpr std::size_t kSegmentSize = 1460;
// The initial retransmission timeouts of Linux.
constexpr Duration kRetransmissionTimeout = std::chrono::milliseconds(200);
constexpr Duration kSynTimeout = std::chrono::seconds(1);
constexpr Duration kMaxRetransmissionDelay = std::chrono::minutes(15);

enum class PacketType { kSyn, kSynAck, kAck, kData, kRefusal, kClose };

struct Packet {
  PacketType type;
  std::string data;
  TimePoint arrival_time;
};

// One kernel's end of a connection.
struct Socket {
  std::string host;
  std::deque<Packet> outbound;  // In flight.
  std::deque<Packet> inbound;   // Arrived, and not yet read by the process.
  std::deque<std::string> held_while_connecting;
  std::size_t undelivered_size = 0;  // Sent from here, and not yet read by the peer process.
  Timer* read_timer = nullptr;       // Null while no process reads.
  TimePoint transmission_end_time;   // Of the last packet, on a link with limited bandwidth.
  bool is_established = false;
  bool is_closed = false;
  bool has_sent_close = false;
  bool has_lost_packet = false;
};

struct Channel {
  [[nodiscard]] Socket& get_peer(const Socket& socket) {
    return &socket == sockets.data() ? sockets[1] : sockets[0];
  }

  std::uint64_t id = 0;
  std::string address;
  std::array<Socket, 2> sockets;  // The initiator, then the acceptor.
};

using ChannelPointer = std::shared_ptr<Channel>;
using AcceptHandler = std::function<void(const ChannelPointer&)>;

std::string get_host(const std::string& address) { return address.substr(0, address.rfind(':')); }

void receive_packet(Socket& socket, Packet packet) {
  if (packet.type != PacketType::kData) socket.is_closed = socket.has_sent_close = true;
  socket.inbound.push_back(std::move(packet));
  if (socket.read_timer != nullptr) socket.read_timer->start_soon();
}

}  // namespace

// The kernels and the links between them.
class SimulatedNetwork::Fabric : public std::enable_shared_from_this<Fabric> {
 public:
  Fabric(EventLoop& clock, std::uint64_t seed, NetworkDelay initial_delay)
      : delay(initial_delay), clock_(clock), random_(seed) {}

  ChannelPointer open_channel(const std::string& source_host, const std::string& address) {
    auto channel = std::make_shared<Channel>();
    channel->id = ++channel_count_;
    channel->address = address;
    channel->sockets[0].host = source_host;
    channel->sockets[1].host = get_host(address);
    channels_.emplace(channel->id, channel);
    send_packet(*channel, channel->sockets[0], PacketType::kSyn);
    return channel;
  }

  void send_data(Channel& channel, Socket& socket, std::string_view data) {
    if (socket.is_closed) return;
    socket.undelivered_size += data.size();
    if (socket.is_established) {
      send_packet(channel, socket, PacketType::kData, std::string(data));
    } else {
      socket.held_while_connecting.emplace_back(data);
    }
  }

  void close_socket(Channel& channel, Socket& socket) {
    if (!std::exchange(socket.is_closed, true)) send_close(channel, socket);
  }

  // Resumes packets that a cut or a power loss held up.
  void retransmit_packets() {
    for (const auto& [id, channel] : channels_) schedule_delivery(id, draw_arrival_time());
  }

  // Ends the delays that link faults have given to the packets in flight.
  void clear_backlogs() {
    for (const auto& [id, channel] : channels_) {
      for (Socket& socket : channel->sockets) {
        socket.transmission_end_time = {};
        for (Packet& packet : socket.outbound)
          packet.arrival_time = std::min(packet.arrival_time, clock_.get_time());
      }
    }
  }

  void reset_connections(const std::string& first_host, const std::string& second_host) {
    for (const auto& [id, channel] : channels_) {
      if (std::minmax(channel->sockets[0].host, channel->sockets[1].host) !=
          std::minmax(first_host, second_host)) {
        continue;
      }
      for (Socket& socket : channel->sockets) {
        socket.outbound.clear();
        if (!socket.is_closed) receive_packet(socket, {PacketType::kClose});
      }
      schedule_delivery(id, clock_.get_time());
    }
  }

  void stall_connections(const std::string& initiator_host, const std::string& acceptor_host,
                         const std::string& source_host) {
    for (const auto& [id, channel] : channels_) {
      auto& [initiator, acceptor] = channel->sockets;
      if (initiator.host != initiator_host || acceptor.host != acceptor_host) continue;
      (source_host == initiator_host ? initiator : acceptor).has_lost_packet = true;
    }
  }

  void drop_host_state(const std::string& host) {
    std::erase_if(listeners, [&](const auto& entry) { return get_host(entry.first) == host; });
    for (const auto& [id, channel] : channels_) {
      for (Socket& socket : channel->sockets) {
        const bool exists = socket.is_established || &socket == channel->sockets.data();
        if (socket.host != host || socket.is_closed || !exists) continue;
        socket.outbound.resize(random_.generate_below(socket.outbound.size() + 1));
        socket.inbound.clear();
        socket.is_closed = true;
        if (!powered_off_hosts.contains(host)) send_close(*channel, socket);
      }
    }
  }

  std::optional<Duration> draw_datagram_delay(const std::string& source,
                                              const std::string& destination) {
    if (find_cut(source, destination)) return std::nullopt;
    for (const auto& [host, faults] : link_faults) {
      const bool is_affected = (host == source && faults.loses_outbound_packets) ||
                               (host == destination && faults.loses_inbound_packets);
      if (is_affected && random_.generate_bool(faults.loss_probability)) return std::nullopt;
    }
    return draw_arrival_time() - clock_.get_time();
  }

  NetworkDelay delay;
  std::map<std::string, const AcceptHandler*> listeners;        // By address.
  std::map<std::pair<std::string, std::string>, CutMode> cuts;  // By source and destination host.
  std::map<std::string, CutMode> isolated_hosts;
  std::set<std::string> powered_off_hosts;
  std::map<std::string, LinkFaults> link_faults;  // By host.

 private:
  TimePoint draw_arrival_time() {
    return clock_.get_time() +
           Duration(random_.generate_between(delay.minimum.count(), delay.maximum.count()));
  }

  [[nodiscard]] LinkFaults find_link_faults(const Channel& channel) const {
    for (const Socket& socket : channel.sockets) {
      if (const auto entry = link_faults.find(socket.host); entry != link_faults.end())
        return entry->second;
    }
    return {};
  }

  [[nodiscard]] bool is_blocked(const Channel& channel, const Packet& packet) const {
    const LinkFaults faults = find_link_faults(channel);
    if (packet.type == PacketType::kSyn)
      return faults.drops_inbound_syns && link_faults.contains(channel.sockets[1].host);
    return faults.max_message_size > 0 && packet.data.size() > faults.max_message_size;
  }

  // Later segments reveal the first loss of a segment without a timeout.
  Duration draw_retransmission_delay(const Packet& packet, double loss_probability) {
    Duration max_delay{};
    for (std::size_t offset = 0; offset <= packet.data.size(); offset += kSegmentSize) {
      if (offset + kSegmentSize <= packet.data.size() && !random_.generate_bool(loss_probability))
        continue;
      Duration timeout = packet.type == PacketType::kSyn ? kSynTimeout : kRetransmissionTimeout;
      Duration total_delay{};
      for (; random_.generate_bool(loss_probability) && total_delay < kMaxRetransmissionDelay;
           timeout *= 2) {
        total_delay += timeout;
      }
      max_delay = std::max(max_delay, total_delay);
    }
    return max_delay;
  }

  void send_packet(Channel& channel, Socket& socket, PacketType type, std::string data = {}) {
    Packet& packet =
        socket.outbound.emplace_back(Packet{type, std::move(data), draw_arrival_time()});
    const LinkFaults faults = find_link_faults(channel);
    if (faults.bytes_per_second > 0) {
      socket.transmission_end_time =
          std::max(socket.transmission_end_time, clock_.get_time()) +
          Duration(std::chrono::seconds(packet.data.size())) / faults.bytes_per_second;
      packet.arrival_time += socket.transmission_end_time - clock_.get_time();
    }
    if (faults.loss_probability > 0 &&
        (link_faults.contains(socket.host) ? faults.loses_outbound_packets
                                           : faults.loses_inbound_packets)) {
      const Duration loss_delay = draw_retransmission_delay(packet, faults.loss_probability);
      packet.arrival_time += loss_delay;
    }
    schedule_delivery(channel.id, socket.outbound.back().arrival_time);
  }

  void send_close(Channel& channel, Socket& socket, PacketType type = PacketType::kClose) {
    socket.is_closed = true;
    if (!std::exchange(socket.has_sent_close, true)) send_packet(channel, socket, type);
  }

  void schedule_delivery(std::uint64_t channel_id, TimePoint time) {
    clock_.start_timer(time, [weak_fabric = weak_from_this(), channel_id] {
      if (const auto fabric = weak_fabric.lock()) fabric->deliver_packets(channel_id);
    });
  }

  [[nodiscard]] std::optional<CutMode> find_cut(const std::string& source,
                                                const std::string& destination) const {
    if (const auto cut = cuts.find({source, destination}); cut != cuts.end()) return cut->second;
    for (const auto& [host, mode] : isolated_hosts) {
      if ((host == source) != (host == destination)) return mode;
    }
    if (powered_off_hosts.contains(destination)) return CutMode::kDelay;
    return std::nullopt;
  }

  void deliver_packets(std::uint64_t channel_id) {
    const auto entry = channels_.find(channel_id);
    if (entry == channels_.end()) return;
    const ChannelPointer channel = entry->second;
    for (Socket& sender : channel->sockets) {
      Socket& receiver = channel->get_peer(sender);
      while (!sender.outbound.empty() && sender.outbound[0].arrival_time <= clock_.get_time()) {
        const std::optional<CutMode> cut = find_cut(sender.host, receiver.host);
        if (cut == CutMode::kDelay || is_blocked(*channel, sender.outbound[0])) break;
        Packet packet = std::move(sender.outbound[0]);
        sender.outbound.pop_front();
        if (cut == CutMode::kLoss) sender.has_lost_packet = true;
        if (!sender.has_lost_packet) handle_packet(channel, receiver, std::move(packet));
      }
    }
    const auto is_finished = [](const Socket& socket) {
      return socket.is_closed && socket.outbound.empty();
    };
    if (std::ranges::all_of(channel->sockets, is_finished)) channels_.erase(channel_id);
  }

  void handle_packet(const ChannelPointer& channel, Socket& receiver, Packet packet) {
    if (receiver.is_closed) {
      send_close(*channel, receiver);
    } else if (packet.type == PacketType::kSyn || packet.type == PacketType::kAck) {
      const auto listener = listeners.find(channel->address);
      const bool is_syn = packet.type == PacketType::kSyn;
      if (listener == listeners.end()) {
        send_close(*channel, receiver, is_syn ? PacketType::kRefusal : PacketType::kClose);
      } else if (is_syn) {
        send_packet(*channel, receiver, PacketType::kSynAck);
      } else {
        receiver.is_established = true;
        (*listener->second)(channel);
      }
    } else if (packet.type == PacketType::kSynAck) {
      receiver.is_established = true;
      send_packet(*channel, receiver, PacketType::kAck);
      for (std::string& data : std::exchange(receiver.held_while_connecting, {})) {
        send_packet(*channel, receiver, PacketType::kData, std::move(data));
      }
    } else {
      receive_packet(receiver, std::move(packet));
    }
  }

  EventLoop& clock_;
  SeededRandom random_;
  std::uint64_t channel_count_ = 0;
  std::map<std::uint64_t, ChannelPointer> channels_;
};

namespace {

using FabricPointer = std::shared_ptr<SimulatedNetwork::Fabric>;

class SimulatedConnection final : public Connection {
 public:
  SimulatedConnection(FabricPointer fabric, EventLoop& loop, ChannelPointer channel,
                      std::size_t socket_index)
      : fabric_(std::move(fabric)),
        loop_(loop),
        channel_(std::move(channel)),
        socket_(channel_->sockets[socket_index]),
        last_receive_time_(loop.get_time()),
        read_timer_(loop, [this] { read_packets(); }) {}

  ~SimulatedConnection() override {
    socket_.read_timer = nullptr;
    fabric_->close_socket(*channel_, socket_);
  }

  void set_handlers(ConnectionHandlers handlers) override {
    handlers_ = std::make_shared<const ConnectionHandlers>(std::move(handlers));
    join_loop(loop_);
  }

  void set_max_message_size(std::size_t size) override { max_message_size_ = size; }

  void send_message(std::string_view message) override {
    fabric_->send_data(*channel_, socket_, message);
  }

  [[nodiscard]] std::size_t get_unsent_size() const override {
    return std::max(socket_.undelivered_size, kSocketBufferSize) - kSocketBufferSize;
  }

  [[nodiscard]] TimePoint get_last_receive_time() const override { return last_receive_time_; }

  // The threads of a simulated process share its loop.
  void leave_loop() override { socket_.read_timer = nullptr; }
  void join_loop(EventLoop& /*loop*/) override {
    socket_.read_timer = &read_timer_;
    if (!socket_.inbound.empty()) read_timer_.start_soon();
  }

 private:
  void read_packets() {
    // A handler may destroy this object, so the loop condition uses only these.
    const ChannelPointer channel = channel_;
    const auto handlers = handlers_;
    Socket& socket = socket_;
    while (socket.read_timer != nullptr && !socket.inbound.empty()) {
      const Packet packet = std::move(socket.inbound.front());
      socket.inbound.pop_front();
      if (packet.type != PacketType::kData) {
        handlers->on_closed(packet.type == PacketType::kRefusal ? CloseReason::kRefused
                                                                : CloseReason::kClosed);
      } else if (packet.data.size() > max_message_size_) {
        socket.inbound.clear();
        fabric_->close_socket(*channel, socket);
        handlers->on_closed(CloseReason::kFailed);
      } else {
        channel->get_peer(socket).undelivered_size -= packet.data.size();
        last_receive_time_ = loop_.get_time();
        handlers->on_message(packet.data);
      }
    }
  }

  FabricPointer fabric_;
  EventLoop& loop_;
  ChannelPointer channel_;
  Socket& socket_;
  std::shared_ptr<const ConnectionHandlers> handlers_;
  std::size_t max_message_size_ = kInitialMaxMessageSize;
  TimePoint last_receive_time_;
  Timer read_timer_;
};

class SimulatedListener final : public Listener {
 public:
  SimulatedListener(FabricPointer fabric, EventLoop& loop, const std::string& address,
                    std::function<void(std::unique_ptr<Connection>)> on_accept)
      : fabric_(std::move(fabric)),
        on_accept_(std::move(on_accept)),
        enqueue_([this, &loop](const ChannelPointer& channel) {
          backlog_.push_back(std::make_unique<SimulatedConnection>(fabric_, loop, channel, 1));
          accept_timer_.start_soon();
        }),
        accept_timer_(loop, [this] { accept_connection(); }) {
    if (!fabric_->listeners.emplace(address, &enqueue_).second) {
      throw std::runtime_error("cannot listen on " + address + ": address already in use");
    }
  }

  ~SimulatedListener() override {
    std::erase_if(fabric_->listeners, [&](const auto& entry) { return entry.second == &enqueue_; });
  }

 private:
  void accept_connection() {
    std::unique_ptr<Connection> connection = std::move(backlog_.front());
    backlog_.pop_front();
    if (!backlog_.empty()) accept_timer_.start_soon();
    const auto on_accept = on_accept_;
    on_accept(std::move(connection));
  }

  FabricPointer fabric_;
  std::function<void(std::unique_ptr<Connection>)> on_accept_;
  AcceptHandler enqueue_;
  std::deque<std::unique_ptr<Connection>> backlog_;
  Timer accept_timer_;
};

class ProcessNetwork final : public Network {
 public:
  ProcessNetwork(FabricPointer fabric, std::string host, EventLoop& loop)
      : fabric_(std::move(fabric)), host_(std::move(host)), loop_(loop) {}

  std::unique_ptr<Connection> connect_to(const std::string& address) override {
    return std::make_unique<SimulatedConnection>(fabric_, loop_,
                                                 fabric_->open_channel(host_, address), 0);
  }

  std::unique_ptr<Listener> listen_on(
      const std::string& address,
      std::function<void(std::unique_ptr<Connection>)> on_accept) override {
    if (get_host(address) != host_) {
      throw std::runtime_error("cannot listen on " + address + ": not an address of " + host_);
    }
    return std::make_unique<SimulatedListener>(fabric_, loop_, address, std::move(on_accept));
  }

 private:
  FabricPointer fabric_;
  std::string host_;
  EventLoop& loop_;
};

}  // namespace

SimulatedNetwork::SimulatedNetwork(EventLoop& clock, std::uint64_t seed, NetworkDelay delay)
    : fabric_(std::make_shared<Fabric>(clock, seed, delay)) {}

SimulatedNetwork::~SimulatedNetwork() = default;

std::unique_ptr<Network> SimulatedNetwork::attach_process(const std::string& host,
                                                          EventLoop& process_loop) {
  return std::make_unique<ProcessNetwork>(fabric_, host, process_loop);
}

std::optional<Duration> SimulatedNetwork::draw_datagram_delay(const std::string& source_host,
                                                              const std::string& destination_host) {
  return fabric_->draw_datagram_delay(source_host, destination_host);
}

void SimulatedNetwork::set_delay(NetworkDelay delay) { fabric_->delay = delay; }

void SimulatedNetwork::set_link_faults(const std::string& host, LinkFaults faults) {
  if (faults == LinkFaults{}) {
    fabric_->link_faults.erase(host);
    fabric_->clear_backlogs();
  } else {
    fabric_->link_faults[host] = faults;
  }
  fabric_->retransmit_packets();
}

void SimulatedNetwork::cut_one_way(const std::string& source_host,
                                   const std::string& destination_host, CutMode mode) {
  fabric_->cuts[{source_host, destination_host}] = mode;
}

void SimulatedNetwork::cut_two_way(const std::string& first_host, const std::string& second_host,
                                   CutMode mode) {
  fabric_->cuts[{first_host, second_host}] = mode;
  fabric_->cuts[{second_host, first_host}] = mode;
}

void SimulatedNetwork::isolate_host(const std::string& host, CutMode mode) {
  fabric_->isolated_hosts[host] = mode;
}

void SimulatedNetwork::heal_link(const std::string& first_host, const std::string& second_host) {
  fabric_->cuts.erase({first_host, second_host});
  fabric_->cuts.erase({second_host, first_host});
  fabric_->retransmit_packets();
}

void SimulatedNetwork::heal_host(const std::string& host) {
  fabric_->isolated_hosts.erase(host);
  std::erase_if(fabric_->cuts, [&](const auto& cut) {
    return cut.first.first == host || cut.first.second == host;
  });
  fabric_->retransmit_packets();
}

void SimulatedNetwork::heal_all() {
  fabric_->isolated_hosts.clear();
  fabric_->cuts.clear();
  fabric_->retransmit_packets();
}

void SimulatedNetwork::reset_connections(const std::string& first_host,
                                         const std::string& second_host) {
  fabric_->reset_connections(first_host, second_host);
}

void SimulatedNetwork::stall_connections(const std::string& initiator_host,
                                         const std::string& acceptor_host,
                                         const std::string& source_host) {
  fabric_->stall_connections(initiator_host, acceptor_host, source_host);
}

void SimulatedNetwork::crash_host(const std::string& host) { fabric_->drop_host_state(host); }

void SimulatedNetwork::power_off_host(const std::string& host) {
  fabric_->powered_off_hosts.insert(host);
  fabric_->drop_host_state(host);
}

void SimulatedNetwork::power_on_host(const std::string& host) {
  fabric_->powered_off_hosts.erase(host);
  fabric_->retransmit_packets();
}

}  // namespace holdfast::testing
