#include "cli/trusted_networks.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/asio/ip/network_v4.hpp>
#include <stdexcept>

#include "io/socket_address.h"

namespace holdfast::cli {

namespace ip = boost::asio::ip;

void TrustedNetworks::add_network(const std::string& text) {
  boost::system::error_code error;
  ip::make_network_v4(text, error);
  if (error) {
    throw std::invalid_argument(
        fmt::format("\"{}\" is not an IPv4 network; expected a form like 10.1.2.0/24", text));
  }
  networks_.push_back(text);
}

std::string TrustedNetworks::parse_address(const std::string& text) const {
  const SocketAddress address(text);
  const auto contains_address = [&](const std::string& network_text) {
    const ip::network_v4 network = ip::make_network_v4(network_text);
    const ip::network_v4 host(ip::make_address_v4(address.get_host()), network.prefix_length());
    return host.network() == network.network();
  };
  if (address.is_loopback() ||
      (address.get_family() == AF_INET && std::ranges::any_of(networks_, contains_address))) {
    return text;
  }
  throw std::invalid_argument(
      fmt::format("{} is not a loopback address, and connections are not encrypted; use 127.0.0.1, "
                  "or list its private network in trusted_networks",
                  text));
}

}  // namespace holdfast::cli
