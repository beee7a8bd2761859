#include "node/continuity_directory.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <stdexcept>
#include <system_error>
#include <utility>

#include "io/directory.h"
#include "protocol/digest.h"

namespace holdfast {

std::string make_continuity_name(const std::string& peer_address,
                                 const std::filesystem::path& data_directory) {
  constexpr std::size_t kPrefixSize = 16;
  const auto path =
      std::filesystem::weakly_canonical(std::filesystem::absolute(data_directory)) / "";
  const std::string digest = compute_hmac(peer_address, path.string());
  return "holdfast-" + absl::BytesToHexString(digest.substr(0, kPrefixSize));
}

ContinuityDirectory::ContinuityDirectory(std::filesystem::path path) : path_(std::move(path)) {
  // A file on a disk could return to an earlier state together with the data directory.
  const std::filesystem::path parent = path_.parent_path();
  struct statfs file_system{};
  if (statfs(parent.c_str(), &file_system) != 0 || file_system.f_type != TMPFS_MAGIC) {
    throw std::runtime_error(
        fmt::format("runtime_directory {} must be a directory in a tmpfs", parent.string()));
  }
  create_private_directory(path_);
  struct stat status{};
  if (lstat(path_.c_str(), &status) != 0 || !S_ISDIR(status.st_mode) ||
      status.st_uid != geteuid()) {
    throw std::runtime_error(
        fmt::format("{} is not a directory of this user; remove it", path_.string()));
  }
  descriptor_ = try_lock_directory(path_);
  if (!descriptor_.is_valid()) {
    throw std::runtime_error(fmt::format("another process uses {}", path_.string()));
  }
}

ContinuityDirectory::~ContinuityDirectory() {
  for (const auto& [name, region] : regions_by_name_) munmap(region.data(), region.size());
}

std::span<std::byte> ContinuityDirectory::map_region(const std::string& name, std::size_t size) {
  if (const auto entry = regions_by_name_.find(name); entry != regions_by_name_.end()) {
    return entry->second;
  }
  // logind empties /dev/shm when an ordinary user logs out. The next start then counts as a reboot.
  if (!std::filesystem::exists(path_)) {
    create_private_directory(path_);
    descriptor_ = try_lock_directory(path_);
  }
  const std::string context = "cannot map " + (path_ / name).string();
  const FileDescriptor file(openat(descriptor_.get_value(), name.c_str(),
                                   O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.is_valid()) throw_system_error(context);
  // Without the allocation, a store into a full tmpfs would raise SIGBUS.
  if (const int error = posix_fallocate(file.get_value(), 0, static_cast<off_t>(size));
      error != 0) {
    throw std::system_error(error, std::generic_category(), context);
  }
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get_value(), 0);
  if (address == MAP_FAILED) throw_system_error(context);
  return regions_by_name_[name] = {static_cast<std::byte*>(address), size};
}

}  // namespace holdfast
