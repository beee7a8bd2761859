#pragma once

// The options of `holdfast node`, `holdfast gateway` and the administrative commands. The
// definitions write to the object that they were made for, and their descriptions show its initial
// values as the defaults.

#include <spdlog/common.h>

#include <filesystem>
#include <vector>

#include "cli/option_set.h"
#include "cli/trusted_networks.h"
#include "gateway/gateway.h"
#include "node/node.h"

namespace holdfast::cli {

struct NodeCommand {
  NodeOptions options;
  TrustedNetworks trusted_networks;
  spdlog::level::level_enum log_level = spdlog::level::info;
};

struct GatewayCommand {
  GatewayOptions options;
  TrustedNetworks trusted_networks;
  std::filesystem::path ready_file;  // Empty: none.
  spdlog::level::level_enum log_level = spdlog::level::info;
};

// What every administrative command needs to reach a fleet.
struct AdminOptions {
  EtcdOptions etcd;
  std::string cluster_secret;
  TrustedNetworks trusted_networks;
};

std::vector<OptionDefinition> define_options(AdminOptions& options);
std::vector<OptionDefinition> define_options(NodeCommand& command);
std::vector<OptionDefinition> define_options(GatewayCommand& command);

}  // namespace holdfast::cli
