#include "gateway/listen_endpoint.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/filter.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <bit>
#include <filesystem>
#include <fstream>
#include <limits>
#include <optional>

#include "io/tcp_acceptor.h"

namespace holdfast {
namespace {

namespace fs = std::filesystem;

// The session of a vanished host, with its locks, ends after one minute. TCP sends no keepalive
// probe while output is unacknowledged; ConnectionSet checks those connections.
void enable_keepalive(int descriptor) {
  const auto set_option = [&](int level, int name, int value) {
    if (setsockopt(descriptor, level, name, &value, sizeof(value)) != 0) {
      throw_system_error("cannot enable TCP keepalive");
    }
  };
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 5);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, 6);
}

// Returns `address` as the column local_address of /proc/net/tcp or tcp6 shows it.
std::string format_kernel_address(const SocketAddress& address) {
  const sockaddr* native = address.get_native_address();
  if (address.get_family() == AF_INET) {
    return fmt::format("{:08X}:{:04X}",
                       reinterpret_cast<const sockaddr_in*>(native)->sin_addr.s_addr,
                       address.get_port());
  }
  const auto words = std::bit_cast<std::array<std::uint32_t, 4>>(
      reinterpret_cast<const sockaddr_in6*>(native)->sin6_addr);
  return fmt::format("{:08X}:{:04X}", fmt::join(words, ""), address.get_port());
}

// A draining gateway binds one of these abstract Unix socket names, which end with their process.
constexpr int kDrainNameCount = 16;

// Returns an invalid descriptor if `operation`, which is bind() or connect(), fails.
FileDescriptor open_drain_name(const SocketAddress& listen_address, int index,
                               int (*operation)(int, const sockaddr*, socklen_t)) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to_n(address.sun_path + 1, sizeof(address.sun_path) - 1, "holdfast-drain/{}/{}",
                   format_kernel_address(listen_address), index);
  FileDescriptor descriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return operation(descriptor.get_value(), reinterpret_cast<const sockaddr*>(&address),
                   sizeof(address)) == 0
             ? std::move(descriptor)
             : FileDescriptor();
}

// Gateways share the port through SO_REUSEPORT.
class TcpEndpoint final : public ListenEndpoint {
 public:
  using ListenEndpoint::ListenEndpoint;

  FileDescriptor open_socket(FileDescriptor inherited) override {
    FileDescriptor listener = inherited.is_valid()
                                  ? std::move(inherited)
                                  : open_listening_socket(get_address(), PortSharing::kShared);
    enable_keepalive(listener.get_value());  // Accepted sockets inherit it.
    return listener;
  }

  void check_availability() const override {
    const SocketAddress address(get_address());
    const FileDescriptor probe(socket(address.get_family(), SOCK_STREAM | SOCK_CLOEXEC, 0));
    const int enabled = 1;
    for (const int option : {SO_REUSEADDR, SO_REUSEPORT})
      setsockopt(probe.get_value(), SOL_SOCKET, option, &enabled, sizeof(enabled));
    if (bind(probe.get_value(), address.get_native_address(), address.get_native_size()) != 0)
      throw_system_error("cannot listen on " + get_address());
  }

  void announce_drain() override {
    for (int index = 0; index < kDrainNameCount && !drain_name_.is_valid(); ++index)
      drain_name_ = open_drain_name(SocketAddress(get_address()), index, bind);
  }

  // A gateway closes its listener before its drain name, so the names are counted first.
  [[nodiscard]] bool has_successor() const override {
    constexpr std::string_view kListenState = "0A";
    const SocketAddress address(get_address());
    int draining_count = 0;
    for (int index = 0; index < kDrainNameCount; ++index) {
      if (open_drain_name(address, index, connect).is_valid()) ++draining_count;
    }
    const std::string expected_address = format_kernel_address(address);
    std::ifstream table(address.get_family() == AF_INET ? "/proc/net/tcp" : "/proc/net/tcp6");
    int listener_count = 0;
    std::string ignored;
    std::string local_address;
    std::string state;
    // The listening sockets precede all others.
    while (std::getline(table, ignored) >> ignored >> local_address >> ignored >> state &&
           state == kListenState) {
      if (local_address == expected_address) ++listener_count;
    }
    return listener_count > std::max(draining_count, 1);
  }

  // Closing a listener resets its unaccepted connections, and it cannot leave its group otherwise.
  // So it first drops each SYN, whose retransmission then reaches the successor.
  void divert_connections(int listener) override {
    constexpr std::uint32_t kFlagsOffset = 13;  // In the TCP header.
    std::array<sock_filter, 5> program{{
        BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kFlagsOffset),
        BPF_STMT(BPF_ALU | BPF_AND | BPF_K, TH_SYN | TH_ACK),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, TH_SYN, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, 0),
        BPF_STMT(BPF_RET | BPF_K, std::numeric_limits<std::uint32_t>::max()),
    }};
    const sock_fprog filter{program.size(), program.data()};
    if (setsockopt(listener, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)) != 0) {
      spdlog::debug("cannot filter new connections to {}: error {}", get_address(), errno);
    }
  }

 private:
  FileDescriptor drain_name_;
};

// The path belongs to the gateway that started last.
class UnixEndpoint final : public ListenEndpoint {
 public:
  using ListenEndpoint::ListenEndpoint;

  FileDescriptor open_socket(FileDescriptor inherited) override {
    if (get_address().size() >= sizeof(sockaddr_un::sun_path)) {
      spdlog::warn("socket path {} is too long for applications; choose a shorter socket_directory",
                   get_address());
    }
    if (inherited.is_valid()) {
      // A successor may have taken the path since an earlier process of this gateway bound it.
      const ino_t inode = read_inode();
      if (const std::optional<pid_t> process_id = find_listening_process()) {
        if (process_id == get_peer_process_id(inherited)) inode_ = inode;
        return inherited;
      }
    }
    FileDescriptor listener = bind_socket();
    inode_ = read_inode();
    return listener;
  }

  void check_availability() const override {
    const FileDescriptor directory = open_directory();
    if (faccessat(directory.get_value(), ".", W_OK | X_OK, AT_EACCESS) != 0)
      throw_system_error("cannot listen on " + get_address());
  }

  [[nodiscard]] bool has_successor() const override { return read_inode() != inode_; }

  void divert_connections(int /*listener*/) override {
    if (!has_successor()) unlink(get_address().c_str());
  }

 private:
  [[nodiscard]] FileDescriptor open_directory() const {
    const fs::path directory_path = fs::path(get_address()).parent_path();
    fs::create_directories(directory_path);
    return FileDescriptor(open(directory_path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  }

  // For a listener and for a connection to it, this is the process that called listen().
  static pid_t get_peer_process_id(const FileDescriptor& descriptor) {
    ucred credentials{};
    socklen_t size = sizeof(credentials);
    getsockopt(descriptor.get_value(), SOL_SOCKET, SO_PEERCRED, &credentials, &size);
    return credentials.pid;
  }

  // Returns nothing if no socket listens on the path, and 0 if its backlog is full.
  [[nodiscard]] std::optional<pid_t> find_listening_process() const {
    const FileDescriptor file(open(get_address().c_str(), O_PATH | O_CLOEXEC));
    const auto address =
        SocketAddress::from_path(fmt::format("/proc/self/fd/{}", file.get_value()));
    const FileDescriptor probe(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    if (connect(probe.get_value(), address.get_native_address(), address.get_native_size()) == 0)
      return get_peer_process_id(probe);
    return errno == EAGAIN ? std::optional(0) : std::nullopt;
  }

  // The rename replaces a predecessor's socket with no moment at which the path refuses.
  [[nodiscard]] FileDescriptor bind_socket() const {
    const FileDescriptor directory = open_directory();
    // This form fits into a socket address however long the directory's path is.
    const std::string temporary_path =
        fmt::format("/proc/self/fd/{}/.holdfast.{}", directory.get_value(), getpid());
    unlink(temporary_path.c_str());
    const SocketAddress address = SocketAddress::from_path(temporary_path);
    FileDescriptor listener(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    // As on TCP, every login needs a password. The directory's mode can restrict access further.
    if (bind(listener.get_value(), address.get_native_address(), address.get_native_size()) != 0 ||
        chmod(temporary_path.c_str(), ACCESSPERMS) != 0 ||
        listen(listener.get_value(), std::numeric_limits<int>::max()) != 0 ||
        rename(temporary_path.c_str(), get_address().c_str()) != 0) {
      throw_system_error("cannot listen on " + get_address());
    }
    return listener;
  }

  // Returns 0 if the path does not exist.
  [[nodiscard]] ino_t read_inode() const {
    struct stat status{};
    return stat(get_address().c_str(), &status) == 0 ? status.st_ino : 0;
  }

  std::optional<ino_t> inode_;  // Absent if the path was that of a successor from the start.
};

}  // namespace

std::unique_ptr<ListenEndpoint> make_tcp_endpoint(const std::string& address) {
  return std::make_unique<TcpEndpoint>(address);
}

std::unique_ptr<ListenEndpoint> make_unix_endpoint(const std::string& path) {
  return std::make_unique<UnixEndpoint>(path);
}

}  // namespace holdfast
