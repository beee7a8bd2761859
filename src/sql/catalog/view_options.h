#pragma once

// A view's TableDefinition::storage_parameters have an effect, unlike those of a table. Every view
// acts as if it had security_barrier.

#include "sql/catalog/definitions.h"
#include "sql/temporary_schema.h"
#include "sql/types/format_settings.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {

enum class CheckOption : std::uint8_t { kNone, kLocal, kCascaded };

inline CheckOption get_check_option(const TableDefinition& view) {
  const auto option = view.storage_parameters.find("check_option");
  if (option == view.storage_parameters.end()) return CheckOption::kNone;
  return option->second == "local" ? CheckOption::kLocal : CheckOption::kCascaded;
}

// Returns whether `view` reads its relations with the privileges and policies of its user.
inline bool is_security_invoker(const TableDefinition& view) {
  if (is_temporary_schema(view.schema)) return true;  // Any role can create it.
  const auto option = view.storage_parameters.find("security_invoker");
  return option != view.storage_parameters.end() &&
         parse_text_value(TypeId::kBool, option->second, {}).get_bool();
}

}  // namespace holdfast::sql
