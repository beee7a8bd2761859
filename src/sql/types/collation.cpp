#include "sql/types/collation.h"

#include <algorithm>
#include <array>

#include "common/sql_error.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

// Indexed by Collation.
constexpr auto kCollationNames =
    std::to_array<std::string_view>({"default", "C", "POSIX", "ucs_basic", "pg_c_utf8"});

}  // namespace

std::optional<Collation> find_collation(std::string_view name) {
  const auto* entry = std::ranges::find(kCollationNames, name);
  if (entry == kCollationNames.end()) return std::nullopt;
  return static_cast<Collation>(entry - kCollationNames.begin());
}

std::string_view get_collation_name(Collation collation) {
  return kCollationNames.at(static_cast<std::size_t>(collation));
}

bool is_collatable_type(TypeId type_id) {
  if (is_array_type(type_id)) type_id = get_element_type(type_id);
  return type_id == TypeId::kUnknown || get_type_info(type_id).category == TypeCategory::kString;
}

Collation get_type_collation(TypeId type_id) {
  if (is_array_type(type_id)) type_id = get_element_type(type_id);
  return type_id == TypeId::kName ? Collation::kC : Collation::kDefault;
}

void check_collatable(TypeId type_id) {
  if (is_collatable_type(type_id)) return;
  throw_sql_error(sqlstate::kDatatypeMismatch,
                  "collations are not supported by type " + format_type_name(type_id));
}

}  // namespace holdfast::sql
