#include "engine/login.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include "distributed/routing_version.h"
#include "protocol/client_address.h"
#include "request/commit_outcomes.h"
#include "request/portable_state.h"
#include "session/setting_definitions.h"
#include "sql/catalog/authorizer.h"
#include "sql/catalog/mock_salt_key.h"
#include "sql/catalog/own_passwords.h"
#include "sql/subscription_host.h"
#include "sql/types/utf8.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxReservedSessionCount = 10;

// A quarter of a small limit, rounded to the nearest integer.
std::size_t get_reserved_session_count(const EngineLimits& limits) {
  return std::min(kMaxReservedSessionCount, (limits.max_session_count + 2) / 4);
}

// The startup parameter "replication" is part of the protocol, and is no setting.
bool parse_replication_mode(const std::string& value, const sql::RoleDefinition& role) {
  if (value == "database") {
    if (role.can_replicate || role.is_administrator) return true;
    throw_sql_error(sqlstate::kInsufficientPrivilege,
                    "a replication connection needs a role with REPLICATION or SUPERUSER");
  }
  const std::optional<bool> is_requested = parse_boolean_setting(value);
  if (!is_requested) throw_invalid_setting("replication", value);
  if (*is_requested) throw_unsupported("a physical replication connection");
  return false;
}

void assume_subscription_role(Session& session, const std::string& value, const LoginRole& role) {
  const std::size_t id_size = value.find(' ');
  std::uint32_t id = 0;
  if (role.definition.id != sql::kInitialRoleId || !absl::SimpleAtoi(value.substr(0, id_size), &id))
    throw_invalid_setting(sql::kSubscriptionRoleParameter, value);
  SessionIdentity& identity = session.identity.edit();
  identity.is_subscription_worker = true;
  identity.role_id = sql::RoleId{id};
  identity.user_name = value.substr(id_size + 1);
}

// Returns false if `name` is not a part of the application's address.
bool set_address_part(SessionIdentity& identity, const std::string& name,
                      const std::string& value) {
  constexpr std::size_t kMaxHostSize = 63;  // An IPv6 address with a zone.
  if (name == kClientHostParameter) {
    if (value.size() > kMaxHostSize) throw_invalid_setting(name, value);
    identity.client_host = value;
    return true;
  }
  if (name != kClientPortParameter) return false;
  if (!absl::SimpleAtoi(value, &identity.client_port.emplace())) throw_invalid_setting(name, value);
  return true;
}

}  // namespace

LoginRole read_login_role(const EngineOptions& options, TransactionManager& transactions,
                          const std::optional<sql::Membership>& database, const std::string& user) {
  const sql::Authorizer authorizer(options.initial_role_name);
  Interrupts interrupts(transactions.scheduler);
  DataAccess access(transactions, SessionId{}, interrupts);
  if (user == options.initial_role_name) {
    return {authorizer.get_initial_role(), options.initial_role_verifier.list_accepted(),
            sql::read_login_settings(access, sql::kInitialRoleId)};
  }
  sql::RoleDefinition role;
  if (user.size() <= sql::kMaxNameSize) {
    sql::CatalogReader catalog(access, ReadMode::kLatest);
    role = authorizer.find_role(catalog, user).value_or(role);
    role.verifier = sql::read_verifier(role, access, ReadMode::kLatest);
  }
  // A pair has no stored key before its first CREATE ROLE or ALTER ROLE.
  const std::string salt_key =
      database ? database->member.signing_key
               : sql::read_mock_salt_key(access).value_or(options.mock_salt_key.get_current() +
                                                          options.database_name);
  return {
      role,
      {scram::parse_verifier(role.verifier).value_or(scram::make_mock_verifier(salt_key, user))},
      sql::read_login_settings(access, role.id)};
}

void check_login_allowed(const EngineLimits& limits, const sql::RoleDefinition& role,
                         std::size_t session_count) {
  if (!role.can_log_in) {
    throw_sql_error(sqlstate::kInvalidAuthorizationSpecification,
                    fmt::format("role \"{}\" is not permitted to log in", role.name));
  }
  const std::size_t reserved_count = get_reserved_session_count(limits);
  if (session_count + (role.is_administrator ? 0 : reserved_count) >= limits.max_session_count) {
    throw_sql_error(
        sqlstate::kTooManyConnections,
        fmt::format("too many sessions: max_sessions is {}, with {} reserved for administrators",
                    limits.max_session_count, reserved_count));
  }
}

void initialize_session(Session& session, ClientId client_id, const OpenRequest& request,
                        const LoginRole& role, Random& random) {
  for (const auto& [name, value] : request.parameters) {
    sql::validate_utf8(name);
    sql::validate_utf8(value);
  }
  const auto token = random.generate_value<SessionToken>();
  session.identity.edit() = {.token = token,
                             .token_hash = hash_session_token(token),
                             .secret_key = random.generate_value<std::uint32_t>(),
                             .role_id = role.definition.id,
                             .user_name = request.user,
                             .open_call = {client_id, request.call_id}};
  session.attachment.edit().client_id = client_id;

  Settings& settings = session.settings.edit();
  settings.apply_role(role.definition.is_administrator, role.default_settings);
  // A parameter of its own overrides the same one in "options".
  if (const auto options = request.parameters.find("options");
      options != request.parameters.end()) {
    settings.set_startup_value(options->first, options->second);
  }
  for (const auto& [name, value] : request.parameters) {
    if (name == "replication") {
      session.identity.edit().is_replication = parse_replication_mode(value, role.definition);
    } else if (name == sql::kSubscriptionRoleParameter) {
      assume_subscription_role(session, value, role);
    } else if (name != "options" && name != kDatabaseParameter && name != kTicketParameter &&
               name != kSponsorParameter && name != kRoutingVersionParameter &&
               !set_address_part(session.identity.edit(), name, value)) {
      settings.set_startup_value(name, value);
    }
  }
}

void set_session_database(Session& session, const OpenRequest& request,
                          const sql::DatabaseMember* database, std::string login_key) {
  const auto name = request.parameters.find(kDatabaseParameter);
  const bool has_name = name != request.parameters.end();
  if (has_name && (database == nullptr || database->database_name != name->second)) {
    throw_sql_error(sqlstate::kInvalidCatalogName,
                    fmt::format("the fleet directory lists this pair for database \"{}\", but its "
                                "data is no part of it",
                                name->second));
  }
  if (const auto version = request.parameters.find(kRoutingVersionParameter);
      has_name &&
      (version == request.parameters.end() || version->second != std::to_string(kRoutingVersion))) {
    throw_sql_error(sqlstate::kProtocolViolation,
                    fmt::format("this pair needs a gateway with routing version {}; upgrade all "
                                "pairs and gateways of database \"{}\"",
                                kRoutingVersion, name->second));
  }
  if (database == nullptr) return;
  if (session.identity->is_replication) sql::throw_not_distributable("a replication connection");
  SessionIdentity& identity = session.identity.edit();
  identity.database.emplace(*database).signing_key = std::move(login_key);
  identity.has_ticket = request.parameters.contains(kTicketParameter);
  identity.is_routed = has_name || identity.has_ticket;
}

std::string make_login_payload(const Session& session) {
  std::string payload;
  session.settings->append_initial_statuses(payload);
  postgres::append_parameter_status(payload, "session_authorization", session.identity->user_name);
  postgres::append_backend_key_data(payload,
                                    {to_integer(session.id), session.identity->secret_key});
  postgres::append_ready_for_query(payload, postgres::TransactionStatus::kIdle);
  if (session.identity->is_routed && !session.identity->has_ticket)
    append_login_directives(payload, session);
  return payload;
}

std::string make_fatal_payload(const SqlError& error) {
  std::string payload;
  postgres::append_error(payload, error, postgres::Severity::kFatal);
  return payload;
}

}  // namespace holdfast
