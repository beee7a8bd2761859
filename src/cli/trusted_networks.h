#pragma once

#include <string>
#include <vector>

namespace holdfast::cli {

// Connections are not encrypted, so a process uses only loopback addresses and those in networks
// that the operator names.
class TrustedNetworks {
 public:
  // Accepts "10.1.2.0/24". Both functions throw std::invalid_argument.
  void add_network(const std::string& text);
  // Returns `text` if it is a SocketAddress that may be used.
  [[nodiscard]] std::string parse_address(const std::string& text) const;

 private:
  std::vector<std::string> networks_;
};

}  // namespace holdfast::cli
