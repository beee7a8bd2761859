#include "io/remote_endpoint.h"

#include <netdb.h>
#include <sys/socket.h>

#include <array>

namespace holdfast {

std::optional<RemoteEndpoint> find_remote_endpoint(int descriptor) {
  sockaddr_storage storage{};
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  socklen_t size = sizeof(storage);
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if (getpeername(descriptor, address, &size) != 0 || storage.ss_family == AF_UNIX ||
      getnameinfo(address, size, host.data(), host.size(), port.data(), port.size(),
                  NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return std::nullopt;
  }
  return RemoteEndpoint{host.data(), port.data()};
}

}  // namespace holdfast
