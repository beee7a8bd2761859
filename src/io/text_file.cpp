#include "io/text_file.h"

#include <fmt/format.h>

#include <fcntl.h>
#include <sys/stat.h>

#include <array>

#include "io/directory.h"

namespace holdfast {

std::string read_text_file(const std::filesystem::path& path) {
  constexpr std::size_t kMaxFileSize = std::size_t{1} << 20;
  const FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor.is_valid()) throw_system_error("cannot open " + path.string());
  std::string content;
  std::array<char, 4096> buffer{};
  while (const ssize_t size = read(descriptor.get_value(), buffer.data(), buffer.size())) {
    if (size < 0) throw_system_error("cannot read " + path.string());
    content.append(buffer.data(), size);
    if (content.size() > kMaxFileSize) {
      throw std::runtime_error(path.string() + " exceeds the limit of 1 MiB");
    }
  }
  return content;
}

std::string read_private_file(const std::filesystem::path& path) {
  using std::filesystem::perms;
  std::string content = read_text_file(path);
  if ((std::filesystem::status(path).permissions() & (perms::group_all | perms::others_all)) !=
      perms::none) {
    throw std::invalid_argument(
        fmt::format("{0} is accessible to other users; run: chmod 600 {0}", path.string()));
  }
  return content;
}

void write_bytes(const FileDescriptor& descriptor, const std::filesystem::path& path,
                 std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t size = write(descriptor.get_value(), bytes.data(), bytes.size());
    if (size < 0) throw_system_error("cannot write " + path.string());
    bytes.remove_prefix(size);
  }
}

FileDescriptor create_private_file(const std::filesystem::path& path) {
  if (unlink(path.c_str()) != 0 && errno != ENOENT)
    throw_system_error("cannot create " + path.string());
  FileDescriptor descriptor(
      open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!descriptor.is_valid()) throw_system_error("cannot create " + path.string());
  return descriptor;
}

void write_private_file(const std::filesystem::path& path, std::string_view content) {
  const std::string temporary_path = path.string() + ".new";
  const FileDescriptor descriptor = create_private_file(temporary_path);
  write_bytes(descriptor, temporary_path, content);
  sync_path(temporary_path);
  std::filesystem::rename(temporary_path, path);
  sync_path(std::filesystem::absolute(path).parent_path());
}

}  // namespace holdfast
