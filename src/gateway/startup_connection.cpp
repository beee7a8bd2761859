#include "gateway/startup_connection.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "common/check.h"
#include "common/overloaded.h"
#include "distributed/routing_version.h"
#include "gateway/session_connection.h"
#include "protocol/audit_events.h"
#include "protocol/client_address.h"
#include "protocol/gateway_cancel_key.h"

namespace holdfast {
namespace {

using postgres::AuthenticationStep;

// A client may try GSSAPI and then TLS.
constexpr int kMaxEncryptionRequestCount = 2;
constexpr Duration kCancelTimeout = std::chrono::seconds(5);
// How long a login with an unknown database name waits for a read of the fleet directory.
constexpr Duration kDirectoryTimeout = std::chrono::seconds(10);
constexpr Duration kDirectoryCheckInterval = std::chrono::milliseconds(20);
// A sender that closes its socket within this time does not wait, whereas a later one has given up.
constexpr Duration kMaxPromptClosureTime = std::chrono::milliseconds(500);
// Starts a ClientHello. No startup packet is long enough to start with it.
constexpr char kTlsHandshakeByte = 0x16;

// Removes the first message from `input` and returns its body, or nothing if it is incomplete.
std::optional<std::string_view> take_sasl_message(std::string_view& input) {
  const std::optional<std::size_t> size = postgres::peek_message_size(input);
  if (!size) return std::nullopt;
  if (static_cast<postgres::FrontendType>(input[0]) != postgres::FrontendType::kPassword) {
    throw_sql_error(sqlstate::kProtocolViolation,
                    fmt::format("expected a SASL response, but got message type {}",
                                static_cast<std::uint8_t>(input[0])));
  }
  if (*size > postgres::kMaxStartupPacketSize) {
    throw_sql_error(sqlstate::kProtocolViolation,
                    fmt::format("SASL response of {} bytes exceeds the limit of {} bytes", *size,
                                postgres::kMaxStartupPacketSize));
  }
  if (*size > input.size()) return std::nullopt;
  return postgres::take_frontend_message(input).body;
}

std::string take_parameter(StartupParameters& parameters, const std::string& name) {
  auto entry = parameters.extract(name);
  return entry ? std::move(entry.mapped()) : "";
}

}  // namespace

StartupConnection::StartupConnection(ConnectionSet& owner, std::unique_ptr<TcpSocket> socket,
                                     LoginTargets& targets, Random& random,
                                     const StartupOptions& options)
    : ApplicationConnection(owner, std::move(socket), PollPriority::kBackground),
      targets_(targets),
      random_(random),
      options_(options) {
  start_timeout(options.timeout);
}

StartupConnection::~StartupConnection() {
  for (const PendingCall& call : calls_) call.client->abandon_call(call.call_id);
}

bool StartupConnection::uses_client(const PairClient& client) const {
  return client_ == &client ||
         (database_login_ && database_login_->database.has_active_pair(client)) ||
         std::ranges::count(calls_, &client, &PendingCall::client) > 0;
}

void StartupConnection::process_input(std::string_view& input) {
  if (step_ == Step::kHandover && database_login_) {
    database_login_->first_session.handle = session_->detach_session();
    get_owner()
        .add_connection<SessionConnection>(release_socket(),
                                           *database_login_->database.find_client(kFirstPair),
                                           targets_.cancels, *database_login_)
        .process_events(input);
    return;
  }
  if (step_ == Step::kHandover) {
    get_owner()
        .add_connection<SessionConnection>(
            release_socket(), *client_, targets_.cancels,
            PairLogin{session_->detach_session(), session_->get_key()})
        .process_events(input);
    return;
  }
  while (run_step(input)) {
  }
  set_reading_paused(input.size() > postgres::kMaxStartupPacketSize);
}

bool StartupConnection::run_step(std::string_view& input) {
  if (step_ == Step::kPairAnswer) return false;
  if (step_ == Step::kStartupPacket) {
    if (start_direct_tls(input)) return false;
    std::optional<postgres::StartupPacket> packet = postgres::take_startup_packet(input);
    if (!packet) return false;
    const Overloaded handle_packet{
        [&](postgres::StartupMessage& message) { start_login(std::move(message)); },
        [&](const postgres::BackendKeyData& key) { start_cancel(key); },
        [&](postgres::EncryptionRequest request) { answer_encryption_request(request, input); }};
    std::visit(handle_packet, *packet);
    return true;
  }

  const std::optional<std::string_view> body = take_sasl_message(input);
  if (!body) return false;
  if (step_ == Step::kSaslInitialResponse) {
    start_exchange(*body);
  } else {
    session_.emplace(*client_, static_cast<SessionObserver&>(*this));
    session_->open_with_proof(user_, exchange_->read_client_final_message(*body),
                              std::move(parameters_));
  }
  step_ = Step::kPairAnswer;
  return true;
}

// Returns whether `input` was the start of a handshake that no SSLRequest preceded.
bool StartupConnection::start_direct_tls(std::string_view& input) {
  if (!input.starts_with(kTlsHandshakeByte) || !options_.tls_context ||
      encryption_request_count_ > 0 || is_tls_direct_) {
    return false;
  }
  is_tls_direct_ = true;
  get_socket().start_tls(*options_.tls_context, std::exchange(input, {}));
  return true;
}

// `input` is what follows the request.
void StartupConnection::answer_encryption_request(postgres::EncryptionRequest request,
                                                  std::string_view input) {
  if (++encryption_request_count_ > kMaxEncryptionRequestCount ||
      get_socket().get_tls_stream() != nullptr) {
    throw_sql_error(sqlstate::kProtocolViolation, "too many encryption requests");
  }
  if (request != postgres::EncryptionRequest::kTls || !options_.tls_context) {
    send_bytes("N");
    return;
  }
  // A third party may have inserted it, and it would be taken for encrypted input.
  if (!input.empty()) {
    throw_sql_error(sqlstate::kProtocolViolation, "received unencrypted data after SSL request");
  }
  send_bytes("S");
  get_socket().start_tls(*options_.tls_context);
}

void StartupConnection::check_encryption() const {
  const TlsStream* tls = get_socket().get_tls_stream();
  if (tls == nullptr && options_.is_tls_required && !get_socket().is_unix_socket()) {
    throw SqlException({.sqlstate = sqlstate::kInvalidAuthorizationSpecification,
                        .message = "this gateway accepts only TLS connections",
                        .hint = "Connect with sslmode=verify-full."});
  }
  if (tls != nullptr && is_tls_direct_ && !tls->has_application_protocol()) {
    throw_sql_error(sqlstate::kProtocolViolation,
                    "a direct TLS connection must offer the ALPN protocol \"postgresql\"");
  }
}

void StartupConnection::start_login(postgres::StartupMessage message) {
  RemoteEndpoint endpoint = get_socket().find_peer_endpoint().value_or(RemoteEndpoint{"", "-1"});
  client_host_ = endpoint.host;
  user_ = take_parameter(message.parameters, "user");
  check_encryption();
  std::string negotiation;
  postgres::negotiate_protocol_version(negotiation, message);
  send_bytes(negotiation);

  parameters_ = std::move(message.parameters);
  // These replace whatever the application claims.
  parameters_[kClientHostParameter] = std::move(endpoint.host);
  parameters_[kClientPortParameter] = std::move(endpoint.port);
  parameters_.erase(kDatabaseParameter);
  parameters_.erase(kRoutingVersionParameter);
  parameters_.erase(kTicketParameter);
  parameters_.erase(kSponsorParameter);
  if (user_.empty()) {
    throw_sql_error(sqlstate::kInvalidAuthorizationSpecification,
                    "no user name specified in startup packet");
  }
  database_name_ = take_parameter(parameters_, "database");
  if (database_name_.empty()) database_name_ = user_;
  // As in PostgreSQL, this precedes the check of the database name. Health checks wait for it.
  send_authentication(AuthenticationStep::kSasl, scram::kMechanismName);
  step_ = Step::kSaslInitialResponse;
}

void StartupConnection::record_failure(const SqlError& error) {
  if (client_host_)
    log_failed_login(*spdlog::default_logger_raw(), user_, *client_host_, error.sqlstate);
}

void StartupConnection::select_pair() {
  if (const auto entry = targets_.databases.find(database_name_);
      entry != targets_.databases.end()) {
    DatabaseClient& database = entry->second;
    database_login_.emplace(DatabaseLogin{database, {database.choose_pair(), user_}});
    parameters_.merge(make_database_parameters(database_name_));
    client_ = database.find_client(database_login_->first_session.pair);
    return;
  }
  const auto entry = targets_.pairs.find(database_name_);
  if (entry == targets_.pairs.end()) {
    throw SqlException({.sqlstate = sqlstate::kInvalidCatalogName,
                        .message = fmt::format("database \"{}\" does not exist", database_name_),
                        .hint = "The database name must be that of a distributed database or of "
                                "exactly one pair; see `holdfast status`."});
  }
  client_ = &entry->second;
}

// Closing the socket tells the driver that the cancel can no longer hit its next statement. The
// driver blocks until then, so a pair that is down gets only kCancelTimeout.
void StartupConnection::start_cancel(const postgres::BackendKeyData& key) {
  start_timeout(kCancelTimeout);
  step_ = Step::kPairAnswer;
  cancel_ = std::make_shared<PendingCancel>(
      PendingCancel{targets_.loop.get_time(),
                    FileDescriptor(fcntl(get_socket().get_descriptor(), F_DUPFD_CLOEXEC, 0))});
  const auto on_finished = [this, &loop = targets_.loop, cancel = std::weak_ptr(cancel_)] {
    loop.post_callback([this, cancel] {
      if (cancel.expired()) return;
      finish_phase();
      process_events();
    });
  };
  if (targets_.cancels.cancel_request(key, on_finished)) return;
  std::vector<PairClient*> relays;
  for (auto& [name, database] : targets_.databases) {
    if (may_be_gateway_key(key)) relays.push_back(database.find_client(kFirstPair));
  }
  // The key of a session names no pair.
  send_cancel(key, relays, [this, key] {
    std::vector<PairClient*> clients;
    for (auto& [name, client] : targets_.pairs) clients.push_back(&client);
    send_cancel(key, clients, [this] { finish_phase(); });
  });
}

bool StartupConnection::outlives_socket(std::string_view /*input*/) {
  return cancel_ && targets_.loop.get_time() - cancel_->start_time < kMaxPromptClosureTime;
}

void StartupConnection::send_cancel(const postgres::BackendKeyData& key,
                                    const std::vector<PairClient*>& clients,
                                    const std::function<void()>& on_unknown_key) {
  const auto on_answer = [this, on_unknown_key](const EngineMessageView* answer) {
    if (answer != nullptr && std::holds_alternative<CallCompletion>(*answer)) {
      finish_phase();
    } else if (++cancel_answer_count_ == calls_.size()) {
      on_unknown_key();
    }
    process_events();
  };
  for (PairClient* client : clients)
    calls_.push_back(
        {client, client->cancel_by_key(SessionId{key.process_id}, key.secret_key, on_answer)});
  if (clients.empty()) on_unknown_key();
}

void StartupConnection::start_exchange(std::string_view body) {
  const postgres::SaslInitialResponse response = postgres::decode_sasl_initial_response(body);
  if (response.mechanism != scram::kMechanismName) {
    throw_sql_error(sqlstate::kProtocolViolation,
                    fmt::format("invalid SASL mechanism: expected {}", scram::kMechanismName));
  }
  exchange_.emplace(response.data);
  exchange_start_time_ = std::chrono::steady_clock::now();
  request_salt();
}

bool StartupConnection::awaits_directory() const {
  return !targets_.databases.contains(database_name_) && !targets_.pairs.contains(database_name_) &&
         targets_.directory_time && *targets_.directory_time < exchange_start_time_ &&
         std::chrono::steady_clock::now() < exchange_start_time_ + kDirectoryTimeout;
}

void StartupConnection::request_salt() {
  if (awaits_directory()) {
    if (!directory_timer_) {
      directory_timer_.emplace(targets_.loop, [this] {
        try {
          request_salt();
        } catch (const SqlException& exception) {
          fail_connection(exception.get_error());
        }
        process_events();
      });
    }
    return directory_timer_->start_after(kDirectoryCheckInterval);
  }
  select_pair();
  calls_.push_back(
      {client_, client_->request_salt(user_, [this](const auto* answer) { handle_salt(answer); })});
}

void StartupConnection::handle_salt(const EngineMessageView* answer) {
  if (answer == nullptr) {
    fail_connection(client_->make_login_timeout_error());
  } else {
    const auto& reply = std::get<SaltReply>(*answer);
    send_authentication(AuthenticationStep::kSaslContinue,
                        exchange_->make_server_first_message(reply.salt, reply.iteration_count,
                                                             scram::generate_nonce(random_)));
    step_ = Step::kSaslResponse;
  }
  process_events();
}

void StartupConnection::handle_open_reply(const OpenReply& reply) {
  // Only the client's own timeout has no call id.
  if (reply.call_id == CallId{}) record_failure(client_->make_login_timeout_error());
  if (!reply.server_signature.empty()) {
    send_authentication(AuthenticationStep::kSaslFinal,
                        scram::ServerExchange::make_server_final_message(reply.server_signature));
    send_authentication(AuthenticationStep::kOk);
  }
  send_bytes(database_login_ && reply.token ? prepare_database_login(reply.payload)
                                            : reply.payload);
  if (reply.token) {
    step_ = Step::kHandover;
  } else {
    finish_phase();
  }
  process_events();
}

std::string StartupConnection::prepare_database_login(const std::string& payload) {
  database_login_->first_session.key = session_->get_key();
  database_login_->first_session.login_payload = payload;
  database_login_->cancel_key =
      make_gateway_key(database_login_->database.find_client(kFirstPair)->get_client_id(),
                       random_.generate_value<std::uint32_t>());
  std::string output;
  for (std::string_view rest = payload; !rest.empty();) {
    const auto [type, body] = postgres::take_backend_message(rest);
    if (type == postgres::BackendType::kBackendKeyData) {
      postgres::append_backend_key_data(output, database_login_->cancel_key);
    } else if (type != kDirectiveType) {
      postgres::append_message(output, type, body);
    }
  }
  return output;
}

// The session passes to a SessionConnection as soon as it is open.
void StartupConnection::handle_reply(ReplyStatus /*status*/, std::string_view /*payload*/) {
  HOLDFAST_UNREACHABLE();
}

void StartupConnection::send_authentication(AuthenticationStep step, std::string_view data) {
  std::string output;
  postgres::append_authentication(output, step, data);
  send_bytes(output);
}

}  // namespace holdfast
