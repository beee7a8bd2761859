#pragma once

// The secret from which a single pair derives the login salts of unknown roles. It is stored with
// the roles, so those salts outlast the same events as theirs: a rename, a restore, a new secret.

#include <optional>
#include <string>

#include "common/random.h"
#include "txn/data_access.h"

namespace holdfast::sql {

// Returns the committed key. May suspend.
std::optional<std::string> read_mock_salt_key(DataAccess& access);

// Has no effect if there is a key. Precondition: the transaction holds the lock of lock_roles().
void create_mock_salt_key(DataAccess& access, Random& random);

}  // namespace holdfast::sql
