#pragma once

#include "sql/catalog/catalog_reader.h"
#include "sql/functions/function.h"

namespace holdfast::sql {

enum class NameOrigin : std::uint8_t { kSession, kView };

// Accepts a name or a number. Throws 42P01, 3F000 or 42501.
ObjectId parse_regclass(std::string_view text, CatalogReader& catalog, NameOrigin origin,
                        std::string_view database_name);

// The functions and casts that translate between names and OIDs, and those about the search path.
FunctionTable make_name_functions();

}  // namespace holdfast::sql
