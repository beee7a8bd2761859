#pragma once

#include <cstddef>
#include <filesystem>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

namespace holdfast::archive {

// Immutable objects, whose keys are relative paths. A store belongs to one thread. Its functions
// block, and throw std::runtime_error if it is unreachable.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Returns the path or the URL of an object, for messages.
  [[nodiscard]] virtual std::string describe_object(const std::string& key) const = 0;
  // Returns the object, or only its first `max_size` bytes, or nothing if it is absent.
  virtual std::optional<std::string> read_object(const std::string& key,
                                                 std::optional<std::size_t> max_size) = 0;
  // Is atomic and durable. Returns false, and replaces nothing, if the object exists.
  virtual bool create_object(const std::string& key, std::string_view bytes) = 0;
  // Returns the distinct path components that follow `prefix` in keys, in any order. Some may have
  // no object left. `prefix` is empty or ends with a slash.
  virtual std::vector<std::string> list_children(const std::string& prefix) = 0;
  // Is durable, and ignores absent objects.
  virtual void remove_objects(const std::vector<std::string>& keys) = 0;
};

// It never creates `root_directory`, whose absence may mean that its file system is not mounted.
std::unique_ptr<ObjectStore> open_directory_store(std::filesystem::path root_directory);

// `path` is BUCKET or BUCKET/PREFIX, and `config` is the text of an S3 configuration file (see
// docs/archive.md). Requests fail once `stop_token` is signalled. Throws std::invalid_argument.
std::unique_ptr<ObjectStore> open_s3_store(std::string_view path, std::string_view config,
                                           std::stop_token stop_token);

}  // namespace holdfast::archive
