#pragma once

#include <memory>

#include "engine/engine.h"
#include "session/session.h"

namespace holdfast {

// Returns the verifier of `user`, or for an unknown user one that accepts no password.
scram::Verifier get_user_verifier(const EngineOptions& options, const std::string& user);

// Gives `session` its identity and its startup settings. Throws SqlException for an invalid one.
void initialize_session(Session& session, ClientId client_id, const OpenRequest& request,
                        Random& random);

// Returns the messages that complete a successful login.
std::string make_login_payload(const Session& session);

std::string make_fatal_payload(const SqlError& error);

}  // namespace holdfast
