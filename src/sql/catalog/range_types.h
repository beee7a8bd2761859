#pragma once

#include <string_view>

#include "sql/catalog/catalog_reader.h"

namespace holdfast::sql {

// A value of a user-defined range type has only the anonymous type of its subtype, so its name is
// known only if no other type shares that. Throws 0A000 if `type`, or its element type, is
// anonymous and has several definitions. A non-empty `new_name` counts as one.
void reject_shared_range_subtype(TypeId type, CatalogReader& catalog,
                                 std::string_view new_name = {});

}  // namespace holdfast::sql
