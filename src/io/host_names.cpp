#include "io/host_names.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <netdb.h>

#include <algorithm>
#include <array>
#include <map>
#include <mutex>
#include <thread>

#include "io/socket_address.h"

namespace holdfast {
namespace {

// Prefers IPv4, so that every process chooses the same address of a host that has both kinds.
std::string resolve_host(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &results); error != 0) {
    throw UnresolvedHostError(
        fmt::format("cannot resolve host name \"{}\": {}", host, gai_strerror(error)));
  }
  const addrinfo* result = results;
  while (result != nullptr && result->ai_family != AF_INET) result = result->ai_next;
  const bool is_ipv4 = result != nullptr;
  if (!is_ipv4) result = results;
  std::array<char, NI_MAXHOST> text{};
  getnameinfo(result->ai_addr, result->ai_addrlen, text.data(), text.size(), nullptr, 0,
              NI_NUMERICHOST);
  freeaddrinfo(results);
  return is_ipv4 ? text.data() : fmt::format("[{}]", text.data());
}

}  // namespace

bool has_host_name(const std::string& text) {
  const std::size_t colon_index = text.find(':');
  return colon_index != std::string::npos && colon_index == text.rfind(':') &&
         std::ranges::any_of(text.substr(0, colon_index), absl::ascii_isalpha);
}

std::string resolve_address(const std::string& text) {
  std::string address = text;
  if (has_host_name(text)) {
    const std::size_t colon_index = text.find(':');
    address = resolve_host(text.substr(0, colon_index)) + text.substr(colon_index);
  }
  [[maybe_unused]] const SocketAddress validated_address(address);
  return address;
}

std::shared_future<std::string> resolve_in_background(const std::string& text) {
  static constexpr std::chrono::seconds kRetryDelay{1};
  static std::mutex mutex;
  static std::map<std::string, std::shared_future<std::string>> lookups;
  const std::scoped_lock lock(mutex);
  std::shared_future<std::string>& lookup = lookups[text];
  if (lookup.valid()) return lookup;
  std::packaged_task<std::string()> task([text] {
    while (true) {
      try {
        return resolve_address(text);
      } catch (const UnresolvedHostError&) {
        std::this_thread::sleep_for(kRetryDelay);
      }
    }
  });
  std::shared_future<std::string> result = task.get_future();
  // A lookup cannot be cancelled, and must not delay an exit.
  std::thread(std::move(task)).detach();
  return lookup = std::move(result);
}

}  // namespace holdfast
