#include "engine/login.h"

#include "engine/commit_outcomes.h"
#include "sql/types/utf8.h"

namespace holdfast {

scram::Verifier get_user_verifier(const EngineOptions& options, const std::string& user) {
  if (const auto entry = options.users.find(user); entry != options.users.end()) {
    return entry->second;
  }
  // A real user's server key is secret, and equal on all nodes.
  return scram::make_mock_verifier(
      options.users.empty() ? options.database_name : options.users.begin()->second.server_key,
      user);
}

void initialize_session(Session& session, ClientId client_id, const OpenRequest& request,
                        Random& random) {
  for (const auto& [name, value] : request.parameters) {
    sql::validate_utf8(name);
    sql::validate_utf8(value);
  }
  Settings& settings = session.settings.edit();
  // A parameter of its own overrides the same one in "options".
  if (const auto options = request.parameters.find("options");
      options != request.parameters.end()) {
    settings.set_startup_value(options->first, options->second);
  }
  for (const auto& [name, value] : request.parameters) {
    if (name != "options") settings.set_startup_value(name, value);
  }
  const auto token = random.generate_value<SessionToken>();
  session.identity.edit() = {.token = token,
                             .token_hash = hash_session_token(token),
                             .secret_key = random.generate_value<std::uint32_t>(),
                             .user_name = request.user,
                             .open_call = {client_id, request.call_id}};
  session.attachment.edit().client_id = client_id;
}

std::string make_login_payload(const Session& session) {
  std::string payload;
  session.settings->append_initial_statuses(payload);
  postgres::append_parameter_status(payload, "session_authorization", session.identity->user_name);
  postgres::append_backend_key_data(payload,
                                    {to_integer(session.id), session.identity->secret_key});
  postgres::append_ready_for_query(payload, postgres::TransactionStatus::kIdle);
  return payload;
}

std::string make_fatal_payload(const SqlError& error) {
  std::string payload;
  postgres::append_error(payload, error, postgres::Severity::kFatal);
  return payload;
}

}  // namespace holdfast
