#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "sql/types/type_id.h"

namespace holdfast::sql {

// All collations order by code point. They differ only in case mapping and character classes.
// Stored in the catalog: never change or reuse a number.
enum class Collation : std::uint8_t {
  kDefault = 0,
  kC = 1,
  kPosix = 2,
  kUcsBasic = 3,
  kCUtf8 = 4,
};

// Returns whether `collation` treats only ASCII characters as letters.
constexpr bool is_ascii_collation(Collation collation) {
  return collation != Collation::kDefault && collation != Collation::kCUtf8;
}

std::optional<Collation> find_collation(std::string_view name);
std::string_view get_collation_name(Collation collation);

bool is_collatable_type(TypeId type_id);
// Returns the collation of a value that derives none: "C" for a name, else the default.
Collation get_type_collation(TypeId type_id);
// Throws 42804 unless is_collatable_type(type_id).
void check_collatable(TypeId type_id);

}  // namespace holdfast::sql
