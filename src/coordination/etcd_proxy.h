#pragma once

#include <filesystem>
#include <string>

namespace holdfast {

struct EtcdProxyOptions {
  std::string listen_address;
  std::string etcd_endpoint;
  std::filesystem::path tls_directory;  // Of a node.
};

// etcd gives full access to every certificate that it trusts, so it trusts no gateway. This serves
// gateways in place of one etcd member: it forwards reads of the fleet directory, and refuses every
// other request. Returns after SIGTERM or SIGINT. Throws an exception that names the cause if it
// cannot start.
void run_etcd_proxy(const EtcdProxyOptions& options);

}  // namespace holdfast
