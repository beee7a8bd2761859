#include "bench/server_connection.h"

#include <fmt/format.h>

#include "io/system_random.h"
#include "protocol/postgres_fields.h"
#include "protocol/postgres_startup.h"

namespace holdfast::bench {
namespace {

using postgres::AuthenticationStep;
using postgres::BackendType;

std::string describe_closure(CloseReason reason) {
  if (reason == CloseReason::kRefused) return "connection refused";
  return reason == CloseReason::kClosed ? "the server closed the connection"
                                        : "socket or TLS error";
}

}  // namespace

Target::Target(const ConnectionUri& target_uri)
    : uri(target_uri), key_cache(target_uri.password.value_or("")) {
  if (uri.ssl_mode == SslMode::kDisable) return;
  tls_context = TlsContext::create_for_application(
      uri.root_certificate_path,
      uri.ssl_mode == SslMode::kVerifyFull ? SocketAddress(uri.address).get_host() : "");
}

ServerConnection::ServerConnection(SystemEventLoop& loop, Target& target,
                                   const std::string& source_host, Handlers handlers)
    : target_(target),
      handlers_(std::move(handlers)),
      socket_(std::in_place, loop, target.uri.address, source_host) {
  socket_->set_handlers(
      {.on_data = [this](std::string_view bytes) { read_messages(bytes); },
       .on_closed = [this](CloseReason reason) { report_failure(describe_closure(reason)); }});
  if (!target.tls_context) {
    send_startup_message();
    return;
  }
  std::string output;
  postgres::append_startup_packet(output, postgres::EncryptionRequest::kTls);
  send_messages(output);
  is_tls_answer_expected_ = true;
}

void ServerConnection::handle_tls_answer(std::string_view bytes) {
  if (bytes != "S") {
    report_failure("the server declined TLS, which sslmode requires");
    return;
  }
  socket_->start_tls(*target_.tls_context);
  send_startup_message();
}

void ServerConnection::send_startup_message() {
  // The settings make every server run the autocommit reads alike and print the same timestamps.
  const postgres::StartupMessage startup{
      .parameters = {{"user", target_.uri.user},
                     {"database", target_.uri.database},
                     {"application_name", "holdfast bench"},
                     {"default_transaction_isolation", "read committed"},
                     {"DateStyle", "ISO"},
                     {"TimeZone", "UTC"}}};
  std::string output;
  postgres::append_startup_packet(output, startup);
  send_messages(output);
}

ServerConnection::~ServerConnection() {
  if (!is_authenticated_) return;
  std::string output;
  postgres::append_message(output, postgres::FrontendType::kTerminate);
  send_messages(output);
}

void ServerConnection::send_messages(std::string_view messages) {
  if (socket_) socket_->send_bytes(messages);
}

void ServerConnection::read_messages(std::string_view bytes) {
  if (std::exchange(is_tls_answer_expected_, false)) {
    handle_tls_answer(bytes);
    return;
  }
  input_.borrow_bytes(bytes);
  std::string_view& input = input_.get_bytes();
  try {
    while (socket_) {
      const std::optional<std::size_t> size = postgres::peek_message_size(input);
      if (!size || *size > input.size()) break;
      dispatch_message(postgres::take_backend_message(input));
    }
  } catch (const SqlException& error) {
    report_failure(error.what());
  }
  input_.retain_bytes();
}

void ServerConnection::dispatch_message(const postgres::BackendMessage& message) {
  switch (message.type) {
    case BackendType::kAuthentication:
      continue_authentication(message.body);
      return;
    case BackendType::kBackendKeyData:
    case BackendType::kNoticeResponse:
    case BackendType::kParameterStatus:
      return;
    case BackendType::kErrorResponse:
      if (const auto error = postgres::decode_error(message.body); error.severity != "ERROR") {
        report_failure(describe_error(error));
        return;
      }
      break;
    default:
      break;
  }
  if (is_authenticated_) {
    handlers_.on_message(message);
  } else {
    report_failure("the server sent an unexpected message before authentication");
  }
}

void ServerConnection::continue_authentication(std::string_view body) {
  const auto code = postgres::FieldReader("Authentication", body).read_integer<std::uint32_t>();
  const auto step = static_cast<AuthenticationStep>(code);
  const std::string_view data = body.substr(sizeof code);
  std::string output;
  if (step == AuthenticationStep::kOk && !exchange_) {
    is_authenticated_ = true;
  } else if (step == AuthenticationStep::kSasl && !target_.uri.password) {
    report_failure("the server requires a password; put it in the URI or in PGPASSWORD");
  } else if (step == AuthenticationStep::kSasl) {
    SystemRandom random;
    exchange_.emplace(scram::generate_nonce(random));
    postgres::append_sasl_initial_response(
        output, {scram::kMechanismName, exchange_->make_client_first_message()});
  } else if (step == AuthenticationStep::kSaslContinue && exchange_) {
    postgres::append_message(output, postgres::FrontendType::kPassword,
                             exchange_->make_client_final_message(data, target_.key_cache));
  } else if (step == AuthenticationStep::kSaslFinal && exchange_) {
    exchange_->check_server_final_message(data);
    exchange_.reset();
  } else {
    report_failure(fmt::format(
        "unexpected authentication request {}; only scram-sha-256 and trust are supported", code));
  }
  send_messages(output);
}

void ServerConnection::report_failure(const std::string& cause) {
  socket_.reset();
  handlers_.on_failure(cause);
}

std::string describe_error(const postgres::ErrorFields& error) {
  return fmt::format("{} {}", error.sqlstate, error.message);
}

}  // namespace holdfast::bench
