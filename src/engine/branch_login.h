#pragma once

// Opens the further sessions of a connection to a distributed database, without a password.
//
// All sessions of a connection have one *login key*, which signs its portable state. That key
// depends on the role's password and on the nodes' secrets. The gateway shows either
// - a ticket, which is valid while those credentials are accepted, or
// - a *sponsor*: the token of an open session of the login, on any pair.
// So an established connection outlives its credentials, but nothing outlives its last session.

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "engine/peer_sessions.h"

namespace holdfast {

// `node_verifier` is a value of EngineOptions::initial_role_verifier, which no gateway knows.
std::string derive_login_key(const sql::Membership& membership,
                             const scram::Verifier& node_verifier,
                             std::string_view role_verifier = {});

// Returns nothing unless accepted credentials of `role` have produced the ticket of `request`.
// Precondition: `request` has a ticket.
std::optional<std::string> find_login_key(const OpenRequest& request,
                                          const sql::RoleDefinition& role,
                                          const sql::Membership& membership,
                                          const EngineOptions& options);

// Asks the pairs of sponsors for their sessions, in a task of its own.
class SponsorChecker {
 public:
  // Gets nothing unless the sponsor is open, and has the key of the ticket. May suspend.
  using Callback = std::function<void(const std::optional<SponsorAnswer>&)>;

  // The arguments must outlive the object.
  SponsorChecker(Scheduler& scheduler, const EngineOptions& options,
                 const sql::Membership& membership);

  // Returns false if `request`, which must have a ticket, names no sponsor.
  bool start_check(const OpenRequest& request, Callback on_answer);

 private:
  struct Check {
    Sponsor sponsor;
    std::string ticket;
    Callback on_answer;
  };

  void run_checks();

  const sql::Membership& membership_;
  PeerSessions peers_;
  std::vector<Check> checks_;
  Signal check_queued_;
  Task task_;
};

}  // namespace holdfast
