#include "sql/ddl/replication_options.h"

#include <absl/strings/ascii.h>

#include "sql/types/value_errors.h"

namespace holdfast::sql {

std::optional<std::string> ReplicationOptions::take_text(const std::string& name) {
  auto option = values_.extract(name);
  return option ? std::optional(std::move(option.mapped())) : std::nullopt;
}

std::optional<bool> ReplicationOptions::take_flag(const std::string& name) {
  std::optional<std::string> text = take_text(name);
  if (!text) return std::nullopt;
  absl::AsciiStrToLower(&*text);
  if (text == "true" || text == "on" || text == "1") return true;
  if (text == "false" || text == "off" || text == "0") return false;
  throw_formatted_error(sqlstate::kSyntaxError, "{} requires a Boolean value", name);
}

void ReplicationOptions::check_all_taken(std::string_view kind) const {
  if (values_.empty()) return;
  throw_formatted_error(sqlstate::kSyntaxError, "unrecognized {}: \"{}\"", kind,
                        values_.begin()->first);
}

}  // namespace holdfast::sql
