#pragma once

// The built-in extensions. Creating one records its schema, in which its members become visible.

#include <array>
#include <string_view>

#include "sql/catalog/catalog_reader.h"

namespace holdfast::sql {

struct KnownExtension {
  std::string_view name;
  std::string_view version;
  std::string_view released_schema = kPublicSchema;  // For an entry that 0.2.0 stored without one.
};

inline constexpr auto kKnownExtensions = std::to_array<KnownExtension>({
    {"btree_gin", "1.3"},
    {"btree_gist", "1.8"},
    {"pg_trgm", "1.6"},
    {"pgcrypto", "1.3"},
    {"plpgsql", "1.0", kCatalogSchema},
    {"uuid-ossp", "1.1", kCatalogSchema},
});

// Returns the schema and a dot if the search path lacks the schema of `extension`, which may be
// empty.
std::string format_extension_qualifier(std::string_view extension, CatalogReader& catalog);

}  // namespace holdfast::sql
