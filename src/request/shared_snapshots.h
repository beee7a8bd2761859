#pragma once

#include "session/session.h"

// Snapshots that one session exports and another imports.
namespace holdfast {

// The name is valid while `session` keeps the snapshot pinned, also after a takeover.
std::string make_snapshot_name(const Session& session, CommitSequence sequence);

// SET TRANSACTION SNAPSHOT. Suspends.
void import_snapshot(SessionEnvironment& environment, Session& session, const std::string& name);

// Throws unless the transaction can still get a snapshot. `command_name` is for the error.
void check_snapshot_assignment(const Session& session, std::string_view command_name);
void assign_snapshot(Session& session, const Snapshot& snapshot);

}  // namespace holdfast
