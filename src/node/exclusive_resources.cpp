#include "node/exclusive_resources.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <fstream>
#include <system_error>

#include "common/digest.h"

namespace holdfast {
namespace {

// An id in a file would be copied with the directory, and device numbers may change at a reboot.
std::uint64_t identify_directory(const std::string& machine, const std::filesystem::path& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot examine " + path.string());
  }
  Digest digest;
  digest.add_values(machine, std::uint64_t{status.stx_ino});
  if ((status.stx_mask & STATX_BTIME) != 0) {
    digest.add_values(std::int64_t{status.stx_btime.tv_sec}, status.stx_btime.tv_nsec);
  }
  return digest.get_hash();
}

// An address is exclusive within one network namespace of one running kernel.
std::uint64_t identify_socket(const std::string& address) {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  std::error_code error;
  const auto network_namespace = std::filesystem::read_symlink("/proc/self/ns/net", error);
  if (boot_id.empty() || error) return 0;
  Digest digest;
  digest.add_values(boot_id, network_namespace.string(), address);
  return digest.get_hash();
}

// A hypervisor gives the clone of a virtual machine another UUID.
std::uint64_t identify_hardware(const std::filesystem::path& path) {
  std::string uuid;
  std::ifstream(path) >> uuid;
  if (uuid.empty()) return 0;
  Digest digest;
  digest.add_values(uuid);
  return digest.get_hash();
}

}  // namespace

ExclusiveResources identify_resources(const NodeRegistration& node,
                                      const std::filesystem::path& data_directory,
                                      const std::filesystem::path& hardware_id_file) {
  Digest address_digest;
  address_digest.add_values(node.peer_address);
  return {identify_directory(node.machine, data_directory), identify_socket(node.peer_address),
          address_digest.get_hash(), identify_hardware(hardware_id_file)};
}

}  // namespace holdfast
