#include "node/node_credentials.h"

#include <utility>
#include <vector>

namespace holdfast {

void NodeCredentials::derive_from(const SecretRing& cluster_secret, const std::string& user,
                                  const SecretRing& password) const {
  std::vector<scram::Verifier> verifiers;
  std::vector<std::string> node_secrets;
  for (const std::string& secret : cluster_secret.list_accepted()) {
    // A login may get its salt from one primary and send its proof to the next, so it is not
    // random.
    const scram::Verifier mock = scram::make_mock_verifier(secret, user);
    for (const std::string& accepted_password : password.list_accepted()) {
      verifiers.push_back(scram::make_verifier(accepted_password, mock.salt, mock.iteration_count));
      // Gateways have the cluster secret, but not the password.
      node_secrets.push_back(verifiers.back().server_key);
    }
  }
  user_verifier.set_values(std::move(verifiers));
  node_secret.set_values(std::move(node_secrets));
}

}  // namespace holdfast
