#pragma once

#include <atomic>
#include <filesystem>
#include <memory>

#include "client/client_options.h"

namespace holdfast::sql {
class SubscriptionHost;
}

namespace holdfast::subscriber {

struct HostOptions {
  ClientOptions client;  // With the address of this node alone.
  std::filesystem::path tls_directory;
  std::string user;  // The initial role.
  SecretRing password;
  std::atomic<std::uint64_t>& error_count;  // Of all workers. It must outlive the host.
};

// The result starts no thread before it has a subscription.
std::shared_ptr<sql::SubscriptionHost> make_worker_host(HostOptions options);

}  // namespace holdfast::subscriber
