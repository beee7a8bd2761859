#pragma once

// The built-in extensions. Creating one records its schema, in which its members become visible.

#include <array>
#include <string_view>

#include "sql/catalog/catalog_reader.h"
#include "sql/functions/function.h"

namespace holdfast::sql {

struct KnownExtension {
  std::string_view name;
  std::string_view version;
  // Separated by spaces. Every overload with a parameter of type citext belongs to that extension.
  std::string_view function_names;
  std::string_view released_schema = kPublicSchema;  // For an entry that 0.2.0 stored without one.
};

inline constexpr auto kKnownExtensions = std::to_array<KnownExtension>({
    {"btree_gin", "1.3"},
    {"btree_gist", "1.8"},
    {"citext", "1.8"},
    {"pg_stat_statements", "1.10", "pg_stat_statements_reset"},
    {"pg_trgm", "1.6",
     "show_trgm similarity strict_word_similarity word_similarity % <% %> <<% %>> <-> <<-> <->> "
     "<<<-> <->>>"},
    {"pgcrypto", "1.3", "crypt digest gen_random_bytes gen_salt hmac"},
    {"plpgsql", "1.0", "", kCatalogSchema},
    {"unaccent", "1.1", "unaccent"},
    {"uuid-ossp", "1.1",
     "uuid_generate_v1 uuid_generate_v1mc uuid_generate_v3 uuid_generate_v4 uuid_generate_v5 "
     "uuid_nil uuid_ns_dns uuid_ns_oid uuid_ns_url uuid_ns_x500",
     kCatalogSchema},
});

// These two return the name of the extension, or an empty one for a core object.
std::string_view get_owning_extension(const Function& function);
inline std::string_view get_owning_extension(TypeId type) {
  return type == TypeId::kCitext || type == TypeId::kCitextArray ? "citext" : "";
}

// Release 0.2.0 has uuid_generate_v4 without its extension.
inline bool requires_extension(const Function& function) {
  return !get_owning_extension(function).empty() && function.name != "uuid_generate_v4";
}

// Returns the schema and a dot if the search path lacks the schema of `extension`, which may be
// empty.
std::string format_extension_qualifier(std::string_view extension, CatalogReader& catalog);

}  // namespace holdfast::sql
