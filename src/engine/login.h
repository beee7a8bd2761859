#pragma once

#include <memory>

#include "engine/engine.h"
#include "session/session.h"
#include "sql/catalog/role_defaults.h"

namespace holdfast {

// Throws 3D000 if `request` names a distributed database other than `database`, which may be null.
void set_session_database(Session& session, const OpenRequest& request,
                          const sql::DatabaseMember* database, std::string login_key);

struct LoginRole {
  sql::RoleDefinition definition;
  std::vector<scram::Verifier> verifiers;  // The first supplies the salt.
  sql::SettingValues default_settings;
};

// Reads the committed role named `user`, and may suspend. For an unknown user or one without a
// password, the verifier has a plausible salt and accepts no proof. All pairs of `database`, which
// is absent on a single pair, give the same salt, as they do for a role that exists.
LoginRole read_login_role(const EngineOptions& options, TransactionManager& transactions,
                          const std::optional<sql::Membership>& database, const std::string& user);

// Throws SqlException if `role` may not open a session beside `session_count` others.
void check_login_allowed(const EngineLimits& limits, const sql::RoleDefinition& role,
                         std::size_t session_count);

// Gives `session` its identity and its startup settings. Throws SqlException for an invalid one.
void initialize_session(Session& session, ClientId client_id, const OpenRequest& request,
                        const LoginRole& role, Random& random);

// Returns the messages that complete a successful login.
std::string make_login_payload(const Session& session);

std::string make_fatal_payload(const SqlError& error);

}  // namespace holdfast
