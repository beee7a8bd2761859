#pragma once

// The extensions that migration tools create without being asked. Creating one only records it for
// pg_extension: gen_random_uuid and uuid_generate_v4 are built in, and the rest is absent.

#include <array>
#include <string_view>

#include "sql/catalog/definitions.h"

namespace holdfast::sql {

struct KnownExtension {
  std::string_view name;
  std::string_view version;
  std::string_view schema;
};

// A dump restores uuid-ossp into pg_catalog, because it does not qualify uuid_generate_v4.
inline constexpr auto kKnownExtensions = std::to_array<KnownExtension>({
    {"pgcrypto", "1.3", kPublicSchema},
    {"plpgsql", "1.0", kCatalogSchema},
    {"uuid-ossp", "1.1", kCatalogSchema},
});

}  // namespace holdfast::sql
