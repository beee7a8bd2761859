#include "simulation/voter_network.h"

#include <list>
#include <utility>

#include "common/encoding.h"
#include "replication/peer_messages.h"

namespace holdfast::testing {
namespace {

struct FaultSource {
  [[nodiscard]] bool drops_message() const {
    return faults.isolates_all_hosts || faults.isolated_hosts.contains(host) ||
           (faults.loss_probability > 0 && random.generate_bool(faults.loss_probability));
  }

  std::string host;
  const VoterFaults& faults;
  EventLoop& loop;
  SeededRandom& random;
};

bool is_voter_subscription(std::string_view message) try {
  return std::holds_alternative<VoterSubscription>(decode_value<PeerRequest>(message).body);
} catch (const DecodeError&) {
  return false;
}

class FaultyConnection final : public Connection {
 public:
  FaultyConnection(std::unique_ptr<Connection> connection, const FaultSource& source)
      : connection_(std::move(connection)), source_(source) {}

  void set_handlers(ConnectionHandlers handlers) override {
    handlers.on_message = [this, on_message = handlers.on_message](std::string_view message) {
      // The voter's first reply belongs to the opening of the connection.
      if (!is_to_voter_ || !std::exchange(has_first_reply_, true) || !source_.drops_message())
        on_message(message);
    };
    connection_->set_handlers(std::move(handlers));
  }

  void send_message(std::string_view message) override {
    // The handshake and the PeerRequest.
    constexpr int kOpeningMessageCount = 3;
    if (!is_to_voter_) {
      is_to_voter_ = ++sent_count_ <= kOpeningMessageCount && is_voter_subscription(message);
    } else if (source_.drops_message()) {
      return;
    } else if (const Duration max_delay = source_.faults.max_request_delay;
               max_delay > Duration{}) {
      timers_.remove_if([](const Timer& timer) { return !timer.is_pending(); });
      timers_
          .emplace_back(source_.loop,
                        [this, text = std::string(message)] { connection_->send_message(text); })
          .start_after(Duration(source_.random.generate_below(max_delay.count())));
      return;
    }
    connection_->send_message(message);
  }

  void set_max_message_size(std::size_t size) override { connection_->set_max_message_size(size); }
  [[nodiscard]] std::size_t get_unsent_size() const override {
    return connection_->get_unsent_size();
  }
  [[nodiscard]] TimePoint get_last_receive_time() const override {
    return connection_->get_last_receive_time();
  }

 private:
  std::unique_ptr<Connection> connection_;
  const FaultSource& source_;
  std::int64_t sent_count_ = 0;
  bool is_to_voter_ = false;
  bool has_first_reply_ = false;
  std::list<Timer> timers_;
};

class FaultyNetwork final : public Network {
 public:
  FaultyNetwork(std::unique_ptr<Network> network, FaultSource source)
      : network_(std::move(network)), source_(std::move(source)) {}

  std::unique_ptr<Connection> connect_to(const std::string& address) override {
    return std::make_unique<FaultyConnection>(network_->connect_to(address), source_);
  }

  std::unique_ptr<Listener> listen_on(
      const std::string& address,
      std::function<void(std::unique_ptr<Connection>)> on_accept) override {
    return network_->listen_on(address, std::move(on_accept));
  }

 private:
  std::unique_ptr<Network> network_;
  FaultSource source_;
};

}  // namespace

std::unique_ptr<Network> add_voter_faults(std::unique_ptr<Network> network, std::string host,
                                          const VoterFaults& faults, EventLoop& loop,
                                          SeededRandom& random) {
  return std::make_unique<FaultyNetwork>(std::move(network),
                                         FaultSource{std::move(host), faults, loop, random});
}

}  // namespace holdfast::testing
