#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <absl/cleanup/cleanup.h>
#include <algorithm>
#include <cerrno>
#include <chrono>
#include <set>
#include <stdexcept>
#include <utility>

#include "archive/object_store.h"
#include "io/directory.h"
#include "io/system_random.h"
#include "io/text_file.h"

namespace holdfast::archive {
namespace {

namespace fs = std::filesystem;

constexpr const char* kTemporaryPrefix = "partial/";
constexpr std::chrono::hours kMaxTemporaryFileAge{1};

class DirectoryStore final : public ObjectStore {
 public:
  explicit DirectoryStore(fs::path root_directory) : root_directory_(std::move(root_directory)) {}

  [[nodiscard]] std::string describe_object(const std::string& key) const override {
    return root_directory_ / key;
  }

  std::optional<std::string> read_object(const std::string& key,
                                         std::optional<std::size_t> max_size) override {
    const std::string path = describe_object(key);
    const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file.is_valid() && errno == ENOENT) {
      check_root_directory();
      return std::nullopt;
    }
    struct stat status{};
    if (!file.is_valid() || fstat(file.get_value(), &status) != 0)
      throw_system_error("cannot open " + path);
    const auto size = static_cast<std::size_t>(status.st_size);
    std::string bytes(std::min(size, max_size.value_or(size)), '\0');
    for (std::size_t offset = 0; offset < bytes.size();) {
      const ssize_t read_size = read(file.get_value(), &bytes[offset], bytes.size() - offset);
      if (read_size < 0) throw_system_error("cannot read " + path);
      if (read_size == 0) bytes.resize(offset);
      offset += static_cast<std::size_t>(read_size);
    }
    return bytes;
  }

  bool create_object(const std::string& key, std::string_view bytes) override {
    const std::string temporary_key =
        fmt::format("{}{:016x}", kTemporaryPrefix, SystemRandom().generate_value<std::uint64_t>());
    const fs::path temporary_path = create_parent_directories(temporary_key);
    const auto remove_temporary_file = absl::MakeCleanup([&] { unlink(temporary_path.c_str()); });
    const FileDescriptor file = create_private_file(temporary_path);
    write_bytes(file, temporary_path, bytes);
    if (fsync(file.get_value()) != 0) throw_system_error("cannot sync " + temporary_path.string());
    const fs::path path = create_parent_directories(key);
    const bool is_created = link(temporary_path.c_str(), path.c_str()) == 0;
    if (!is_created && errno != EEXIST) throw_system_error("cannot create " + path.string());
    sync_path(path.parent_path());
    return is_created;
  }

  std::vector<std::string> list_children(const std::string& prefix) override {
    std::error_code error;
    std::vector<std::string> names;
    for (const fs::directory_entry& entry :
         fs::directory_iterator(root_directory_ / prefix, error)) {
      names.push_back(entry.path().filename());
    }
    if (error == std::errc::no_such_file_or_directory) {
      check_root_directory();
    } else if (error) {
      throw std::system_error(error, "cannot list " + describe_object(prefix));
    }
    return names;
  }

  // Also removes the directories that become empty, and the temporary files of crashed writers.
  void remove_objects(const std::vector<std::string>& keys) override {
    std::set<fs::path> changed_directories;
    for (const std::string& key : keys) {
      fs::remove(root_directory_ / key);
      fs::path parent = fs::path(key).parent_path();
      while (!parent.empty() && rmdir((root_directory_ / parent).c_str()) == 0)
        parent = parent.parent_path();
      changed_directories.insert(root_directory_ / parent);
    }
    for (const fs::path& path : changed_directories) {
      const FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
      if (directory.is_valid() ? fsync(directory.get_value()) != 0 : errno != ENOENT)
        throw_system_error("cannot sync " + path.string());
    }
    for (const std::string& name : list_children(kTemporaryPrefix)) {
      const fs::path path = root_directory_ / kTemporaryPrefix / name;
      std::error_code error;  // Its writer may remove it meanwhile.
      const fs::file_time_type time = fs::last_write_time(path, error);
      if (!error && fs::file_time_type::clock::now() - time > kMaxTemporaryFileAge)
        fs::remove(path);
    }
  }

 private:
  void check_root_directory() const {
    if (access(root_directory_.c_str(), X_OK) != 0)
      throw_system_error("cannot open " + root_directory_.string());
  }

  // Returns the path of `key`.
  [[nodiscard]] fs::path create_parent_directories(const fs::path& key) const {
    fs::path path = root_directory_;
    for (const fs::path& name : key.parent_path()) {
      path /= name;
      if (mkdir(path.c_str(), S_IRWXU) == 0) {
        sync_path(path.parent_path());
      } else if (errno != EEXIST) {
        throw_system_error("cannot create " + path.string());
      }
    }
    return root_directory_ / key;
  }

  fs::path root_directory_;
};

}  // namespace

std::unique_ptr<ObjectStore> open_directory_store(fs::path root_directory) {
  return std::make_unique<DirectoryStore>(std::move(root_directory));
}

}  // namespace holdfast::archive
