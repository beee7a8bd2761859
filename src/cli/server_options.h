#pragma once

// The options of `holdfast node`, `holdfast gateway` and the administrative commands. The
// definitions write to the object that they were made for, and their descriptions show its initial
// values as the defaults.

#include <spdlog/common.h>

#include <filesystem>
#include <vector>

#include "cli/option_set.h"
#include "common/credential_ring.h"
#include "coordination/etcd_proxy.h"
#include "gateway/gateway.h"
#include "node/node.h"

namespace holdfast::cli {

struct NodeCommand {
  NodeOptions options;
  spdlog::level::level_enum log_level = spdlog::level::info;
};

struct ArbiterCommand {
  NodeOptions options{.is_dedicated_arbiter = true, .polling_mode = PollingMode::kOff};
  spdlog::level::level_enum log_level = spdlog::level::info;
};

struct EtcdProxyCommand {
  EtcdProxyOptions options;
  spdlog::level::level_enum log_level = spdlog::level::info;
};

struct GatewayCommand {
  GatewayOptions options;
  std::filesystem::path ready_file;            // Empty: none.
  std::filesystem::path directory_cache_file;  // Empty: none.
  spdlog::level::level_enum log_level = spdlog::level::info;
};

// What every administrative command needs to reach a fleet.
struct AdminOptions {
  EtcdOptions etcd;
  SecretRing cluster_secret;
  std::filesystem::path tls_directory;  // For connections to nodes. Empty: plaintext.
};

std::vector<OptionDefinition> define_options(AdminOptions& options);
std::vector<OptionDefinition> define_options(EtcdProxyCommand& command);
std::vector<OptionDefinition> define_options(ArbiterCommand& command);
std::vector<OptionDefinition> define_options(NodeCommand& command);
std::vector<OptionDefinition> define_options(GatewayCommand& command);

}  // namespace holdfast::cli
