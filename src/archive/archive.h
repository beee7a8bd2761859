#pragma once

#include <memory>
#include <optional>
#include <stdexcept>
#include <string>

#include "archive/archive_object.h"
#include "archive/object_store.h"
#include "coordination/configuration.h"

namespace holdfast::archive {

// An object is missing, truncated or altered. The message names it.
class DamagedObjectError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Returns the directory of a file:// URL.
std::optional<std::filesystem::path> find_archive_directory(std::string_view url);

// A store with the secret of its objects. Copies share the store, so they belong to one thread. The
// functions throw as those of ObjectStore do, or DamagedObjectError.
class Archive {
 public:
  // Reads the files of `location`. Throws std::invalid_argument or std::runtime_error.
  explicit Archive(const ArchiveLocation& location, std::stop_token stop_token = {});

  [[nodiscard]] ObjectStore& get_store() const { return *store_; }
  // These two return nothing if the object is absent.
  [[nodiscard]] std::optional<std::string> find_header(const std::string& key) const;
  [[nodiscard]] std::optional<ObjectContent> find_object(const std::string& key) const;
  // Returns false if the object exists.
  [[nodiscard]] bool create_object(const std::string& key, std::string_view header,
                                   std::string_view body) const;
  [[noreturn]] void throw_damage(const std::string& key, std::string_view cause) const;

 private:
  std::shared_ptr<ObjectStore> store_;
  std::string secret_;
};

// Throws unless the store creates and removes an object, and accepts only one of several concurrent
// attempts to create it.
void check_conditional_writes(const ArchiveLocation& location);

}  // namespace holdfast::archive
