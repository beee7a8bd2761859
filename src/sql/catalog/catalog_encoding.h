#pragma once

// The values of the catalog's entries: a format version and numbered fields. `Content` is one of
// the types that catalog_keys.h lists, or TableDefinition.

#include <string>
#include <string_view>

namespace holdfast::sql {

template <typename Content>
std::string encode_catalog_entry(const Content& content);

// Throws XX001 if `bytes` are malformed, and 0A000 if a later release wrote them.
template <typename Content>
Content decode_catalog_entry(std::string_view bytes);

}  // namespace holdfast::sql
