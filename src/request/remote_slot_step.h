#pragma once

#include "session/session.h"

// No rollback undoes the change of a publisher's slot. So DROP SUBSCRIPTION drops it after its
// commit, and CREATE SUBSCRIPTION after its failure, both in a step of their own.
namespace holdfast {

// Drops ReplicationState::remote_slot, and forgets it. A failure is a warning. Suspends for at most
// 10 s, and ignores interrupts.
void drop_remote_slot(SessionEnvironment& environment, Session& session);

}  // namespace holdfast
