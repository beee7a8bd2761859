#pragma once

#include <map>
#include <optional>
#include <string>

namespace holdfast::sql {

// The options of a publication, a subscription or a replication command.
class ReplicationOptions {
 public:
  explicit ReplicationOptions(std::map<std::string, std::string> values)
      : values_(std::move(values)) {}

  // These two remove the option. The second throws 42601 unless it is Boolean.
  std::optional<std::string> take_text(const std::string& name);
  std::optional<bool> take_flag(const std::string& name);
  // Throws 42601 if an option remains. `kind` is its name in the error.
  void check_all_taken(std::string_view kind) const;

 private:
  std::map<std::string, std::string> values_;
};

}  // namespace holdfast::sql
