#include "io/descriptor_store.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <array>
#include <cstdlib>
#include <cstring>
#include <optional>

#include "io/socket_address.h"

namespace holdfast {
namespace {

constexpr int kFirstPassedDescriptor = 3;

std::string get_variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

bool notify_service_manager(std::string text, std::optional<int> descriptor) {
  std::string path = get_variable("NOTIFY_SOCKET");
  if (path.empty()) return false;
  if (path[0] == '@') path[0] = '\0';  // The abstract namespace.
  const FileDescriptor sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (connect(sender.get_value(), SocketAddress::from_path(path).get_native_address(),
              offsetof(sockaddr_un, sun_path) + path.size()) != 0) {
    return false;
  }
  iovec data{.iov_base = text.data(), .iov_len = text.size()};
  msghdr message{.msg_iov = &data, .msg_iovlen = 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  if (descriptor) {
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_len = CMSG_LEN(sizeof(int));
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(header), &*descriptor, sizeof(int));
  }
  return sendmsg(sender.get_value(), &message, MSG_NOSIGNAL) >= 0;
}

}  // namespace

std::map<std::string, FileDescriptor> take_stored_descriptors() {
  std::map<std::string, FileDescriptor> descriptors;
  if (get_variable("LISTEN_PID") != std::to_string(getpid())) return descriptors;
  int descriptor = kFirstPassedDescriptor;
  for (const auto name : absl::StrSplit(get_variable("LISTEN_FDNAMES"), ':', absl::SkipEmpty())) {
    fcntl(descriptor, F_SETFD, FD_CLOEXEC);
    fcntl(descriptor, F_SETFL, O_NONBLOCK);  // systemd clears it.
    descriptors[std::string(name)] = FileDescriptor(descriptor++);
  }
  return descriptors;
}

bool store_descriptor(const std::string& name, int descriptor) {
  return notify_service_manager("FDSTORE=1\nFDNAME=" + name, descriptor);
}

void remove_stored_descriptor(const std::string& name) {
  notify_service_manager("FDSTOREREMOVE=1\nFDNAME=" + name, std::nullopt);
}

}  // namespace holdfast
