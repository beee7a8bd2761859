#include "protocol/handshake.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <array>
#include <optional>
#include <utility>
#include <vector>

#include "common/encoding.h"
#include "common/ids.h"
#include "protocol/digest.h"

namespace holdfast {
namespace {

constexpr std::string_view kMagic = "HOLDFAST";

using Nonce = std::array<std::uint8_t, 32>;

// Follows the magic and the version, whose encoding no later version may change. For kReplication
// the replication version follows, and then the pair id unless it is 0. Further bytes are ignored,
// so that a later release can add fields.
struct Greeting {
  ConnectionPurpose purpose;
  std::string pair_name;
  Nonce nonce;
};

std::string_view get_purpose_name(ConnectionPurpose purpose) {
  switch (purpose) {
    case ConnectionPurpose::kSession:
      return "session";
    case ConnectionPurpose::kReplication:
      return "replication";
  }
  return "unknown";
}

std::optional<HandshakeFailure> check_version(Decoder& decoder, std::string_view kind,
                                              std::uint32_t own_version) {
  const auto version = decoder.read_value<std::uint32_t>();
  if (version == own_version) return std::nullopt;
  return HandshakeFailure{
      HandshakeError::kVersionMismatch,
      fmt::format("peer has {} version {}, expected {}; upgrade {}", kind, version, own_version,
                  version < own_version ? "the peer" : "this process")};
}

std::optional<HandshakeFailure> check_greeting(std::string_view message,
                                               const HandshakeOptions& options) try {
  Decoder decoder(message);
  if (decoder.read_bytes(kMagic.size()) != kMagic) throw DecodeError("wrong magic");
  if (auto failure = check_version(decoder, "protocol", options.protocol_version)) return failure;
  const auto greeting = decoder.read_value<Greeting>();
  if (greeting.purpose != options.purpose) {
    return HandshakeFailure{
        HandshakeError::kPurposeMismatch,
        fmt::format("peer uses the {} protocol, expected the {} protocol",
                    get_purpose_name(greeting.purpose), get_purpose_name(options.purpose))};
  }
  if (greeting.pair_name != options.pair_name) {
    return HandshakeFailure{HandshakeError::kPairMismatch,
                            fmt::format(R"(peer names pair "{}", expected "{}")",
                                        absl::CEscape(greeting.pair_name), options.pair_name)};
  }
  if (options.purpose == ConnectionPurpose::kReplication) {
    if (auto failure = check_version(decoder, "replication", options.replication_version)) {
      return failure;
    }
  }
  const auto pair_id = decoder.is_at_end() ? PairId{} : decoder.read_value<PairId>();
  if (pair_id != PairId{} && options.pair_id != PairId{} && pair_id != options.pair_id) {
    return HandshakeFailure{HandshakeError::kPairMismatch,
                            fmt::format("peer names pair id {:016x}, expected {:016x}",
                                        to_integer(pair_id), to_integer(options.pair_id))};
  }
  return std::nullopt;
} catch (const DecodeError& error) {
  return HandshakeFailure{HandshakeError::kMalformedMessage,
                          fmt::format("peer sent no Holdfast greeting: {}", error.what())};
}

class AuthenticatedConnection final : public Connection {
 public:
  AuthenticatedConnection(std::unique_ptr<Connection> transport, HandshakeRole role,
                          const HandshakeOptions& options, EventLoop& loop, const Nonce& nonce,
                          HandshakeHandlers handlers)
      : transport_(std::move(transport)),
        handshake_(std::make_unique<Handshake>(*this, loop, role, options, std::move(handlers))) {
    handshake_->greeting = kMagic;
    append_encoded(handshake_->greeting, options.protocol_version);
    append_encoded(handshake_->greeting, Greeting{options.purpose, options.pair_name, nonce});
    if (options.purpose == ConnectionPurpose::kReplication) {
      append_encoded(handshake_->greeting, options.replication_version);
    }
    if (options.pair_id != PairId{}) append_encoded(handshake_->greeting, options.pair_id);
    transport_->set_handlers({
        .on_message = [this](std::string_view message) { handle_message(message); },
        .on_closed = [this](CloseReason reason) { handle_closure(reason); },
    });
    transport_->send_message(handshake_->greeting);
    handshake_->timer.start_after(options.timeout);
  }

  void set_handlers(ConnectionHandlers handlers) override {
    handlers_ = std::make_shared<const ConnectionHandlers>(std::move(handlers));
  }

  void set_max_message_size(std::size_t size) override {
    if (handshake_) {
      handshake_->max_message_size = size;
    } else if (transport_) {
      transport_->set_max_message_size(size);
    }
  }

  void send_message(std::string_view message) override {
    if (handshake_) {
      handshake_->held_messages.emplace_back(message);
      handshake_->held_size += message.size();
    } else if (transport_) {
      transport_->send_message(message);
    }
  }

  void send_message_parts(std::span<const std::string_view> parts) override {
    if (handshake_ || !transport_) return Connection::send_message_parts(parts);
    transport_->send_message_parts(parts);
  }

  [[nodiscard]] std::size_t get_unsent_size() const override {
    return (transport_ ? transport_->get_unsent_size() : 0) +
           (handshake_ ? handshake_->held_size : 0);
  }

  // Precondition of these three: a message has been received, so the handshake is complete.
  void enable_notices() override { transport_->enable_notices(); }
  void leave_loop() override { transport_->leave_loop(); }
  void join_loop(EventLoop& loop) override { transport_->join_loop(loop); }

  [[nodiscard]] TimePoint get_last_receive_time() const override {
    return transport_ ? transport_->get_last_receive_time() : final_receive_time_;
  }

 private:
  // Exists until the handshake succeeds or fails.
  struct Handshake {
    Handshake(AuthenticatedConnection& owner, EventLoop& loop, HandshakeRole own_role,
              HandshakeOptions own_options, HandshakeHandlers own_handlers)
        : role(own_role),
          options(std::move(own_options)),
          handlers(std::move(own_handlers)),
          timer(loop, [&owner] { owner.handle_timeout(); }) {}

    [[nodiscard]] std::string compute_proof(HandshakeRole prover) const {
      const bool is_initiator = role == HandshakeRole::kInitiator;
      return compute_hmac(secret, encode_value(prover) + (is_initiator ? greeting + peer_greeting
                                                                       : peer_greeting + greeting));
    }

    bool check_peer_proof(std::string_view proof) {
      if (role == HandshakeRole::kInitiator)
        return are_digests_equal(proof, compute_proof(HandshakeRole::kAcceptor));
      for (std::string& accepted_secret : options.cluster_secret.list_accepted()) {
        secret = std::move(accepted_secret);
        if (are_digests_equal(proof, compute_proof(HandshakeRole::kInitiator))) return true;
      }
      return false;
    }

    HandshakeRole role;
    HandshakeOptions options;
    std::string secret =
        options.cluster_secret.get_current();  // An acceptor adopts the initiator's.
    HandshakeHandlers handlers;
    Timer timer;
    std::string greeting;
    std::string peer_greeting;
    std::vector<std::string> held_messages;
    std::size_t held_size = 0;
    std::optional<std::size_t> max_message_size;
  };

  void handle_message(std::string_view message) {
    if (!handshake_) {
      const auto handlers = handlers_;
      handlers->on_message(message);
    } else if (handshake_->peer_greeting.empty()) {
      handle_greeting(message);
    } else {
      handle_proof(message);
    }
  }

  void handle_greeting(std::string_view message) {
    if (const auto failure = check_greeting(message, handshake_->options)) {
      fail_handshake(*failure);
      return;
    }
    handshake_->peer_greeting = message;
    if (handshake_->role == HandshakeRole::kInitiator) {
      transport_->send_message(handshake_->compute_proof(HandshakeRole::kInitiator));
    }
  }

  void handle_proof(std::string_view proof) {
    const bool is_acceptor = handshake_->role == HandshakeRole::kAcceptor;
    const bool is_valid = handshake_->check_peer_proof(proof);
    // The acceptor proves second, so connecting to it yields nothing to test guessed secrets on.
    if (is_acceptor) {
      transport_->send_message(is_valid ? handshake_->compute_proof(HandshakeRole::kAcceptor) : "");
    }
    if (!is_valid) {
      fail_handshake({HandshakeError::kWrongSecret, "peer has a different cluster secret"});
      return;
    }
    const std::unique_ptr<Handshake> handshake = std::move(handshake_);
    if (handshake->max_message_size) transport_->set_max_message_size(*handshake->max_message_size);
    for (const std::string& message : handshake->held_messages) transport_->send_message(message);
    if (handshake->handlers.on_authenticated) handshake->handlers.on_authenticated();
  }

  void handle_timeout() {
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(handshake_->options.timeout);
    fail_handshake({HandshakeError::kTimeout,
                    fmt::format("handshake timed out after {} ms", timeout.count())});
  }

  void fail_handshake(const HandshakeFailure& failure) {
    const auto on_failed = std::move(handshake_->handlers.on_failed);
    const std::weak_ptr<const ConnectionHandlers> liveness = handlers_;
    release_transport();
    if (on_failed) on_failed(failure);
    if (const auto handlers = liveness.lock()) handlers->on_closed(CloseReason::kFailed);
  }

  void handle_closure(CloseReason reason) {
    release_transport();
    const auto handlers = handlers_;
    handlers->on_closed(reason);
  }

  void release_transport() {
    final_receive_time_ = transport_->get_last_receive_time();
    handshake_.reset();
    transport_.reset();
  }

  std::unique_ptr<Connection> transport_;  // Null once closed.
  std::unique_ptr<Handshake> handshake_;
  // Shared with a running call, so that a handler outlives the connection that it destroys.
  std::shared_ptr<const ConnectionHandlers> handlers_;
  TimePoint final_receive_time_;
};

}  // namespace

std::unique_ptr<Connection> authenticate_connection(std::unique_ptr<Connection> transport,
                                                    HandshakeRole role,
                                                    const HandshakeOptions& options,
                                                    EventLoop& loop, Random& random,
                                                    HandshakeHandlers handlers) {
  return std::make_unique<AuthenticatedConnection>(std::move(transport), role, options, loop,
                                                   random.generate_value<Nonce>(),
                                                   std::move(handlers));
}

}  // namespace holdfast
