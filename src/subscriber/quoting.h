#pragma once

#include <absl/strings/str_replace.h>

#include "sql/subscription_host.h"

// Quoting that is valid for the keywords of every version, and in replication commands.
namespace holdfast::subscriber {

inline std::string quote_identifier(const std::string& name) {
  return '"' + absl::StrReplaceAll(name, {{"\"", "\"\""}}) + '"';
}

inline std::string quote_literal(const std::string& text) {
  return '\'' + absl::StrReplaceAll(text, {{"'", "''"}}) + '\'';
}

inline std::string quote_name(const sql::QualifiedName& name) {
  return quote_identifier(name.first) + '.' + quote_identifier(name.second);
}

}  // namespace holdfast::subscriber
