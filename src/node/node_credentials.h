#pragma once

#include <string>

#include "common/credential_ring.h"
#include "protocol/scram.h"

namespace holdfast {

// What a node derives from the cluster secret and the initial administrator's password. Every node
// of a fleet derives the same values.
struct NodeCredentials {
  // Runs PBKDF2 for each combination of a secret and a password. May be called on any thread.
  void derive_from(const SecretRing& cluster_secret, const std::string& user,
                   const SecretRing& password) const;

  CredentialRing<scram::Verifier> user_verifier;
  SecretRing node_secret;  // See ReplicaOptions.
};

}  // namespace holdfast
