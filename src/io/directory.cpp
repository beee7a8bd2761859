#include "io/directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

namespace holdfast {

void create_private_directory(const std::filesystem::path& path) {
  const std::filesystem::path directory = std::filesystem::absolute(path);
  std::error_code ignored_error;
  if (std::filesystem::exists(directory, ignored_error)) return;
  create_private_directory(directory.parent_path());
  if (mkdir(directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    throw_system_error("cannot create directory " + directory.string());
  }
  sync_path(directory.parent_path());
}

void sync_path(const std::filesystem::path& path) {
  const FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor.is_valid() || fsync(descriptor.get_value()) != 0) {
    throw_system_error("cannot sync " + path.string());
  }
}

FileDescriptor try_lock_directory(const std::filesystem::path& path) {
  FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.is_valid()) throw_system_error("cannot open directory " + path.string());
  if (flock(descriptor.get_value(), LOCK_EX | LOCK_NB) == 0) return descriptor;
  if (errno != EWOULDBLOCK) throw_system_error("cannot lock directory " + path.string());
  return {};
}

}  // namespace holdfast
